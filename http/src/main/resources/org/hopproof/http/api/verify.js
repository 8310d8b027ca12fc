// @ts-check

import { getMessage, requestNetwork } from "./api.js";
import { createParameters, formatAsns, formatLabel, formatSentence, formatTime, getElement, getInput, setText } from "./dom.js";
import { downloadEvidence } from "./evidence.js";
import { drawRamps } from "./ramps.js";
import { saveSubmission } from "./session.js";
import { createRouteFields, pushView, readSubmission, readView, replaceView } from "./view.js";

/** @typedef {{session: Session, text: string, role: string, isLinked: boolean, shownResult?: string, isPending?: boolean}} Lookup */

/** The lookup of the form's present values; an edit ends it. @type {Lookup | null} */
let lookup = null;

/** Identifies the route that the view last wrote to the form. @type {string | null} */
let formKey = null;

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

/** @param {Lookup} current @param {Result} result */
function describeRole({ role, isLinked }, { neighbor_role }) {
  if (isLinked && neighbor_role) {
    return `Verified with the route's role, ${formatLabel(neighbor_role)}. `;
  }
  return role && neighbor_role && role !== neighbor_role ? `The text states the role ${formatLabel(neighbor_role)}, so the selected role is ignored. ` : "";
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
  setText(getElement("advice"), describeRole(current, result) + describeMissingAnswers(result));
  setText(getElement("budget-warning"), describeBudgetUse(result, current.session.asn));
  const fields = createRouteFields(result);
  const isShareable = result.as_path.every(Number.isInteger);
  getElement("share-link").hidden = !isShareable;
  getElement("share-link").setAttribute("href", `#${createParameters({ as: current.session.asn, ...fields })}`);
  if (isShareable && readSubmission()) {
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

/** Replaces the lookup, and removes all that the previous one showed. @param {Lookup | null} current */
function setLookup(current) {
  lookup = current;
  getElement("result").hidden = true;
  ["verdict", "explanation", "advice", "ramps", "budget-warning", "evidence-status", "verify-error"].forEach((id) => getElement(id).replaceChildren());
  setBusy(current !== null);
}

/**
 * Returns the form's values for the route of the address. Its role and neighbor go only into the request, so that they end
 * with an edit: the select holds only what the user chose.
 */
function formatLinkedRoute() {
  const { path = "", role, neighbor_asn } = readView();
  return { text: path, role: "", request: role || neighbor_asn ? JSON.stringify({ as_path: path, neighbor_role: role, neighbor_asn }) : undefined };
}

/** Discards all that belongs to the previous session. */
export function resetLookup() {
  formKey = null;
  unconfirmedLinks.clear();
}

/** Verifies the route of the view if it has changed, and scrolls to the result. @param {Session | null} session */
export async function showLookup(session) {
  /** @type {{text: string, role: string, request?: string}} */
  const values = session === null ? { text: "", role: "" } : (readSubmission() ?? formatLinkedRoute());
  if (JSON.stringify(values) === formKey) {
    return;
  }
  formKey = JSON.stringify(values);
  const { text, role, request } = values;
  const current = session !== null && text !== "" ? { session, text: request ?? text, role, isLinked: request !== undefined } : null;
  getInput("path").value = text;
  getInput("role").value = role;
  setLookup(current);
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

/** Verifies a route even if it is shown already. @param {import("./view.js").Fields} fields @param {string | null} submissionId */
export function startLookup(fields, submissionId) {
  formKey = null;
  pushView(fields, submissionId);
}

function submitPath() {
  if (lookup?.isLinked) {
    startLookup({}, null);
    return;
  }
  const text = getInput("path").value.trim();
  startLookup({ path: null, neighbor_asn: null, role: null }, saveSubmission(text, getInput("role").value));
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

["path", "role"].forEach((id) => getElement(id).addEventListener("input", () => setLookup(null)));

getElement("download-evidence").addEventListener("click", async () => {
  const current = lookup;
  if (current !== null) {
    setText(getElement("evidence-status"), "Requesting the proofs…");
    const outcome = await downloadEvidence(current.session, current, "evidence.jsonl", () => {
      if (current !== lookup) {
        throw new Error("the route has changed");
      }
    });
    if (current === lookup) {
      setText(getElement("evidence-status"), outcome);
    }
  }
});
