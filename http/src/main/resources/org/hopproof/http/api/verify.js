// @ts-check

import { getMessage, requestNetwork } from "./api.js";
import { createParameters, formatAsns, formatLabel, formatSentence, formatTime, getElement, getInput, setText } from "./dom.js";
import { downloadEvidence } from "./evidence.js";
import { drawRamps } from "./ramps.js";
import { createRouteFields, pushView, readPastedText, readView, replaceView } from "./view.js";

/** @typedef {{session: Session, text: string, role?: string, shownResult?: string, isPending?: boolean}} Lookup */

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
  const fields = createRouteFields(result);
  const isShareable = result.as_path.every(Number.isInteger);
  getElement("share-link").hidden = !isShareable;
  getElement("share-link").setAttribute("href", `#${createParameters({ as: current.session.asn, ...fields })}`);
  if (isShareable && readPastedText() !== null) {
    current.role = fields.role;
    getInput("role").value = fields.role ?? "";
    replaceView(fields);
  }
  drawRamps(getElement("ramps"), result, current.session.asn);
}

/** @param {Lookup} current */
async function sendLookup(current) {
  current.isPending = true;
  let message = "";
  try {
    const result = await requestNetwork(current.session, `verify?${createParameters({ text: "true", role: current.role })}`, current.text);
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

/** Verifies the route of the view, unless it is shown already, and scrolls to the result. @param {Session | null} session */
export async function showLookup(session) {
  const { path = "", role, neighbor_asn } = readView();
  const text = readPastedText() ?? (neighbor_asn ? JSON.stringify({ as_path: path, neighbor_asn }) : path);
  if (lookup !== null && lookup.session === session && lookup.text === text && lookup.role === role) {
    return;
  }
  const current = session !== null && text !== "" ? { session, text, role } : null;
  lookup = current;
  getInput("path").value = text;
  getInput("role").value = role ?? "";
  setText(getElement("evidence-status"), "");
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

/** Verifies a route even if it is shown already. @param {import("./view.js").Fields} fields @param {string | null} pastedText */
export function startLookup(fields, pastedText) {
  lookup = null;
  pushView(fields, pastedText);
}

function submitPath() {
  const text = getInput("path").value.trim();
  startLookup({ path: null, neighbor_asn: null, role: getInput("role").value }, text);
  if (text === "") {
    setText(getElement("verify-error"), "Enter an AS path, such as 64502 64501 64500.");
  }
}

getElement("verify-form").addEventListener("submit", (event) => {
  event.preventDefault();
  submitPath();
});

getElement("path").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && !event.shiftKey) {
    event.preventDefault();
    submitPath();
  }
});

getElement("download-evidence").onclick = () => lookup && downloadEvidence(lookup.session, lookup, "evidence.jsonl", getElement("evidence-status"));
