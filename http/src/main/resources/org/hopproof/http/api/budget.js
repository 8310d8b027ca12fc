// @ts-check

import { RequestError, getMessage, requestNetwork } from "./api.js";
import { appendElement, formatAsns, formatCount, formatLabel, formatSentence, getChild, getElement, renderList, renderRows, setText } from "./dom.js";

const MAX_SHOWN_QUERIER_COUNT = 50;
const MAX_SHOWN_SUBJECT_COUNT = 12;

/** @type {Record<string, string>} */
const STATUS_CLASSES = { open: "valid", tokens_only: "valid", near_limit: "unknown" };

/** @typedef {{asn: number, is_exhausted: boolean, subjects: number[], isBlocked: boolean}} Querier */

/** The last change of a block, until the budget shows it. @type {{session: Session, asn: number, isBlocked: boolean} | null} */
let pendingChange = null;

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
  const change = { session, asn, isBlocked };
  const action = `${isBlocked ? "Blocking" : "Unblocking"} AS${asn}`;
  pendingChange = change;
  setText(getElement("budget-error"), "");
  setText(getElement("budget-pending"), `${action} is pending…`);
  try {
    renderBudget(session, await requestNetwork(session, `budget/${isBlocked ? "block" : "unblock"}`, JSON.stringify({ querier: asn })));
  } catch (error) {
    if (error instanceof RequestError && error.status >= 400 && error.status < 500) {
      setText(getElement("budget-pending"), "");
      setText(getElement("budget-error"), formatSentence(getMessage(error)));
    } else if (pendingChange === change) {
      setText(getElement("budget-pending"), `${action} is not acknowledged, and may still take effect. Check the log's state.`);
    }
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

/** @param {Session} session @param {Budget} budget @returns {Alert[]} */
function renderBudget(session, budget) {
  if (pendingChange?.session !== session || budget.blocked_queriers.includes(pendingChange.asn) === pendingChange.isBlocked) {
    pendingChange = null;
    setText(getElement("budget-pending"), "");
  }
  const queriers = listQueriers(budget);
  const probingAsns = queriers.filter((querier) => querier.is_exhausted && !querier.isBlocked).map((querier) => querier.asn);
  const isProbed = budget.status === "open" && probingAsns.length > 0;
  renderRows("budget-status", [
    ["State", isProbed ? "open, being probed" : formatLabel(budget.status), isProbed ? "unknown" : (STATUS_CLASSES[budget.status] ?? "invalid")],
    ["Guesses spent", `${budget.spent_guess_count} of ${budget.effective_guess_limit}`],
    ["Questions refused", formatCount(budget.refused_count)],
  ]);
  renderQueriers(session, queriers);
  /** @type {Alert[]} */
  const alerts = [];
  if (budget.status === "exhausted") {
    alerts.push({ level: "invalid", text: "the privacy budget is exhausted, so questions without a link token are refused; block the queriers that spent it, then run 'hopproof budget reset'" });
  }
  if (probingAsns.length > 0) {
    alerts.push({ level: "unknown", text: `${formatAsns(probingAsns.slice(0, MAX_SHOWN_SUBJECT_COUNT))} reached the limit of wrong guesses about this network's neighbors; see Privacy budget` });
  }
  return alerts;
}

/** Returns the function that shows the budget and returns its alerts. @param {Session} session @returns {Promise<() => Alert[]>} */
export async function loadBudget(session) {
  try {
    if (session.access !== "operator") {
      throw new Error("needs the operator credential");
    }
    const budget = await requestNetwork(session, "budget");
    return () => renderBudget(session, budget);
  } catch (error) {
    return () => {
      renderRows("budget-status", [["State", getMessage(error), session.access === "operator" ? "invalid" : ""]]);
      renderQueriers(session, []);
      return [];
    };
  }
}
