// @ts-check

import { getMessage, requestNetwork } from "./api.js";
import { createParameters, formatAsns, formatLabel, formatSentence, formatTime, getElement, setText } from "./dom.js";
import { drawRamps } from "./ramps.js";

/** @typedef {{session: Session, path: string, role: string, shownResult?: string, isPending?: boolean}} Lookup */

/** @type {Lookup | null} */
let lookup = null;

/** The links of this tab's lookups that no answer confirms. @type {Set<string>} */
const unconfirmedLinks = new Set();

/** @param {Result} result */
function describeMissingAnswers({ unanswered, non_members, advice }) {
  return [
    unanswered.length > 0 ? `No answer from ${formatAsns(unanswered)}.` : "",
    non_members.length > 0 ? `Not a member, or without a commitment: ${formatAsns(non_members)}.` : "",
    advice ?? "",
  ].join(" ").trim();
}

/** A question about such a link is a wrong guess if the link does not exist. @param {Result} result @param {number} ownAsn */
function describeBudgetUse(result, ownAsn) {
  const hops = result.hops.filter(
    (hop) => hop.to !== ownAsn && (hop.type === "unlisted" || (hop.type === "unproven" && hop.citations.length > 0)),
  );
  if (hops.length === 0) {
    return "";
  }
  hops.forEach((hop) => unconfirmedLinks.add([hop.from, hop.to].sort().join(" ")));
  const links = hops.map((hop) => `AS${hop.from} and AS${hop.to}`).join("; ");
  return (
    `No answer confirms a link between ${links}. If there is none, this lookup may have spent their privacy budgets ` +
    `(unconfirmed links in this tab: ${unconfirmedLinks.size}). After about 16 wrong guesses, a network refuses for days ` +
    "what this one asks without a link token."
  );
}

/** @param {Lookup} current @param {Result} result */
function renderResult(current, result) {
  getElement("result").hidden = false;
  setText(getElement("result-time"), `Verified at ${formatTime(result.time)} UTC, and again every few seconds.`);
  const content = JSON.stringify({ ...result, time: null });
  if (content === current.shownResult) {
    return;
  }
  current.shownResult = content;
  const reason = result.reason ? `: ${formatLabel(result.reason)}` : "";
  const isUnknownLeak = result.leak_proven && result.verdict !== "invalid";
  setText(getElement("verdict"), isUnknownLeak ? `leak proven (${result.verdict}${reason})` : result.verdict + reason);
  getElement("verdict").className = result.leak_proven ? "invalid" : result.verdict;
  setText(getElement("explanation"), formatSentence(result.explanation));
  setText(getElement("advice"), describeMissingAnswers(result));
  setText(getElement("budget-warning"), describeBudgetUse(result, current.session.asn));
  // The link holds the ASNs only, because pasted text may have link tokens.
  const asns = result.hops.flatMap((hop, index) => (index === 0 ? [hop.from, hop.to] : [hop.to]));
  const hasOwnHop = current.role !== "observer" && asns.at(-1) === current.session.asn;
  const path = (hasOwnHop ? asns.slice(0, -1) : asns).reverse().join(" ");
  getElement("share-link").hidden = path === "";
  getElement("share-link").setAttribute("href", `#${createParameters({ as: current.session.asn, path, role: current.role })}`);
  drawRamps(getElement("ramps"), result, current.session.asn);
}

/** @param {Lookup} current */
async function sendLookup(current) {
  current.isPending = true;
  let message = "";
  try {
    const result = await requestNetwork(current.session, `verify?${createParameters({ text: "true", role: current.role })}`, current.path);
    if (current === lookup) {
      renderResult(current, result);
    }
  } catch (error) {
    message = formatSentence((current.shownResult ? "the result below is not current: " : "") + getMessage(error));
  }
  current.isPending = false;
  if (current === lookup) {
    setBusy(false);
    setText(getElement("verify-error"), message);
  }
}

/** @param {boolean} isBusy */
function setBusy(isBusy) {
  getElement("verify-panel").ariaBusy = String(isBusy);
  setText(getElement("verify-busy"), isBusy ? "Verifying…" : "");
}

/** Replaces the shown result, and scrolls to the new one. @param {Session | null} session @param {string} path @param {string} role */
export async function startLookup(session, path, role) {
  const current = session !== null && path !== "" ? { session, path, role } : null;
  lookup = current;
  getElement("result").hidden = true;
  setText(getElement("verify-error"), "");
  setBusy(current !== null);
  if (current !== null) {
    getElement("verify-busy").scrollIntoView({ block: "nearest" });
    await sendLookup(current);
    if (current === lookup) {
      getElement("result").scrollIntoView({ block: "nearest" });
    }
  }
}

/** Verifies the shown path again. A repeated question spends no budget. */
export async function refreshLookup() {
  if (lookup?.shownResult && !lookup.isPending) {
    await sendLookup(lookup);
  }
}
