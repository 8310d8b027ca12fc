// @ts-check

import { getMessage, requestNetwork } from "./api.js";
import { ChangeTracker } from "./changes.js";
import { appendElement, formatAsns, formatCount, formatLabel, getChild, getElement, renderList, renderRows, setText } from "./dom.js";
import { renderAlerts } from "./health.js";

const MAX_SHOWN_QUERIER_COUNT = 50;
const MAX_SHOWN_SUBJECT_COUNT = 12;

/** @type {Record<string, string>} */
const STATUS_CLASSES = { open: "valid", tokens_only: "valid", near_limit: "unknown" };

/** @typedef {{asn: number, is_exhausted: boolean, subjects: number[], isBlocked: boolean}} Querier */

/** @type {ChangeTracker<Budget>} */
const tracker = new ChangeTracker("budget");

/** @type {Session | null} */
let shownSession = null;

/** Returns the queriers that were charged or are blocked, those at their limit first. @param {Budget} budget */
function listQueriers(budget) {
  const charged = budget.queriers.toSorted((a, b) => Number(b.is_exhausted) - Number(a.is_exhausted) || a.asn - b.asn);
  const onlyBlocked = budget.blocked_queriers
    .filter((asn) => !charged.some((querier) => querier.asn === asn))
    .map((asn) => ({ asn, is_exhausted: false, subjects: [] }));
  return [...charged, ...onlyBlocked].map((querier) => ({ ...querier, isBlocked: budget.blocked_queriers.includes(querier.asn) }));
}

/** @param {Session} session @param {number} asn @param {boolean} isBlocked */
async function setBlocked(session, asn, isBlocked) {
  const question = `Refuse every question of AS${asn}? Its routes through this network will be unknown.`;
  if (isBlocked && !confirm(question)) {
    return;
  }
  const change = {
    key: String(asn),
    action: `${isBlocked ? "Blocking" : "Unblocking"} AS${asn}`,
    /** @param {Budget} budget */
    describeEffect: (budget) => (budget.blocked_queriers.includes(asn) === isBlocked ? `${isBlocked ? "Blocked" : "Unblocked"} AS${asn}.` : null),
  };
  if (await tracker.trackChange(change, requestNetwork(session, `budget/${isBlocked ? "block" : "unblock"}`, JSON.stringify({ querier: asn })))) {
    renderBudget(session);
  }
}

/** @param {Querier} querier */
function describeQuerier({ asn, is_exhausted, subjects, isBlocked }) {
  const state = isBlocked ? " (blocked)" : is_exhausted ? " (at its limit)" : "";
  const moreCount = subjects.length - MAX_SHOWN_SUBJECT_COUNT;
  const guesses = formatAsns(subjects.slice(0, MAX_SHOWN_SUBJECT_COUNT)) + (moreCount > 0 ? ` and ${moreCount} more` : "");
  return `AS${asn}${state}${guesses ? ` guessed ${guesses}` : ""}`;
}

/** @param {Session} session @param {Querier[]} queriers */
function renderQueriers(session, queriers) {
  const list = getElement("queriers");
  renderList(
    list,
    queriers.slice(0, MAX_SHOWN_QUERIER_COUNT),
    (querier) => `${session.asn} ${querier.asn}`,
    () => {
      const item = appendElement(list, "li");
      appendElement(item, "span");
      appendElement(item, "button", "", "secondary");
      return item;
    },
    (item, querier) => {
      setText(getChild(item, "span"), describeQuerier(querier));
      setText(getChild(item, "button"), querier.isBlocked ? "Unblock" : "Block");
      getChild(item, "button").onclick = () => setBlocked(session, querier.asn, !querier.isBlocked);
    },
  );
}

/** @param {Session} session */
function renderBudget(session) {
  const budget = tracker.report;
  if (budget === null) {
    return;
  }
  const queriers = listQueriers(budget);
  const probingAsns = queriers.filter((querier) => querier.is_exhausted && !querier.isBlocked).map((querier) => querier.asn);
  const isProbed = budget.status === "open" && probingAsns.length > 0;
  const omittedCount = queriers.length - MAX_SHOWN_QUERIER_COUNT;
  /** @type {Row[]} */
  const omittedRows = omittedCount > 0 ? [["Queriers not listed", `${formatCount(omittedCount)}; see 'hopproof budget show'`]] : [];
  renderRows("budget-status", [
    ["State", isProbed ? "open, being probed" : formatLabel(budget.status), isProbed ? "unknown" : (STATUS_CLASSES[budget.status] ?? "invalid")],
    ["Guesses spent", `${budget.spent_guess_count} of ${budget.effective_guess_limit}`],
    ["Questions refused", formatCount(budget.refused_count)],
    ...omittedRows,
  ]);
  renderQueriers(session, queriers);
  /** @type {Alert[]} */
  const alerts = [];
  if (budget.status === "exhausted") {
    alerts.push({ level: "invalid", text: "the privacy budget is exhausted, so questions without a link token are refused; add the subjects that are neighbors to the policy, then run 'hopproof budget reset'" });
  }
  if (probingAsns.length > 0) {
    alerts.push({ level: "unknown", text: `${formatAsns(probingAsns.slice(0, MAX_SHOWN_SUBJECT_COUNT))} reached the limit of questions about networks that the policy does not list; see Privacy budget` });
  }
  renderAlerts("budget", alerts);
}

/** @param {Row[]} rows replace the report */
function clearBudget(rows) {
  renderRows("budget-status", rows);
  getElement("queriers").replaceChildren();
  renderAlerts("budget", []);
}

/** Discards all that belongs to the previous session. @param {Session | null} newSession */
export function resetBudget(newSession) {
  shownSession = newSession;
  tracker.clearState();
  clearBudget([["State", newSession?.access === "operator" ? "not loaded" : "needs the operator credential"]]);
}

/** @param {Session} session */
export async function refreshBudget(session) {
  if (session.access !== "operator") {
    return;
  }
  const message = await tracker.pollReport(session).then(() => "", getMessage);
  if (session === shownSession && message) {
    clearBudget([["State", message, "invalid"]]);
  } else if (session === shownSession) {
    renderBudget(session);
  }
}
