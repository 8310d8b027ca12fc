// @ts-check

import { getMessage, requestNetwork } from "./api.js";
import { ChangeTracker } from "./changes.js";
import { appendElement, createParameters, formatLabel, formatTime, getElement, renderList, renderRows, setText } from "./dom.js";

/** @typedef {{address: string, mode: string, leak_count: number, exempt_count: number, unrouted_prefix_count: number}} RouterCounts */
/** @typedef {Record<string, any>} Exemption */
/** @typedef {{mode: string, exemptions: Exemption[], routers: RouterCounts[], exemption_matches?: boolean}} Enforcement */

/** @type {ChangeTracker<Enforcement>} */
const tracker = new ChangeTracker("enforcement");
const form = /** @type {HTMLFormElement} */ (getElement("exemption-form"));

/** @type {Session | null} */
let session = null;

/** @type {RouteVisibility | null} */
let visibility = null;

/** Why the last poll failed, or "". */
let pollError = "";

/**
 * Returns whether the change was saved.
 *
 * @param {import("./changes.js").Change<Enforcement>} change
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 */
async function sendChange(change, method, path, body) {
  const isSaved = session !== null && (await tracker.trackChange(change, requestNetwork(session, `enforcement/${path}`, JSON.stringify(body), method)));
  renderEnforcement();
  return isSaved;
}

/** @param {string} mode */
function switchMode(mode) {
  const label = formatLabel(mode);
  if (confirm(`Switch every router to ${label}?`)) {
    /** @param {Enforcement} report */
    const describeEffect = (report) => (report.mode === mode ? `Switched to ${label}.` : null);
    sendChange({ key: "mode", action: `Switching to ${label}`, describeEffect }, "PUT", "mode", { mode });
  }
}

/** @param {Exemption} exemption */
function describeExemption(exemption) {
  const conditions = ["prefix", "max_length", "origin", "neighbor", "leaker"]
    .filter((field) => exemption[field])
    .map((field) => `${formatLabel(field)} ${exemption[field]}`);
  const expiry = exemption.expires ? [`expires ${formatTime(exemption.expires)} UTC`] : [];
  return `${[...conditions, ...expiry].join(", ")}: ${exemption.comment}`;
}

/** @param {Exemption} exemption */
function removeExemption(exemption) {
  const name = `the exemption "${describeExemption(exemption)}"`;
  /** @param {Enforcement} report */
  const describeEffect = (report) => (report.exemptions.some(({ id }) => id === exemption.id) ? null : `Removed ${name}.`);
  sendChange({ key: exemption.id, action: `Removing ${name}`, describeEffect }, "DELETE", `exemptions?id=${exemption.id}`);
}

/** Converts a UTC time as this page prints it to RFC 3339. The node reads all other forms. @param {string} text */
const convertExpiry = (text) => text.replace(/^(\d{4}-\d\d-\d\d) (\d\d:\d\d(?::\d\d)?)(?: UTC)?$/, "$1T$2Z");

/** @param {Exemption} added @param {Exemption | undefined} replaced */
function describeAddition(added, replaced) {
  return [
    added.expires ? `Saved the exemption until ${formatTime(added.expires)} UTC.` : "Saved the exemption. It never expires.",
    replaced ? `It replaced "${describeExemption(replaced)}", which had the same conditions.` : "",
    added.prefix ? `It matches exactly ${added.prefix}; for more specific prefixes use 'hopproof enforcement exempt --max-length'.` : "",
  ].filter(Boolean).join(" ");
}

/** Extends the notice, and names a more specific prefix that leaks. @param {Session} current @param {Exemption} exemption */
async function warnOfUnmatchedExemption(current, { prefix }) {
  const notice = getElement("enforcement-notice");
  const text = `${notice.textContent} It matches no route that leaks now`;
  setText(notice, `${text}.`);
  // Routes are sorted by prefix, so one of exactly this prefix comes first. The notice is true without this addition.
  const page = prefix && (await requestNetwork(current, `leaks?${createParameters({ prefix, limit: 1 })}`).catch(() => null));
  const leakedPrefix = page?.routes[0]?.prefix;
  if (leakedPrefix && leakedPrefix !== prefix && notice.textContent === `${text}.`) {
    setText(notice, `${text}, so not ${leakedPrefix}.`);
  }
}

const readForm = () => Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]).filter(([, value]) => value));

async function addExemption() {
  const body = readForm();
  const key = JSON.stringify(body);
  // A second Enter finds the request in progress, or the form emptied by its confirmation.
  if (tracker.isInProgress(key)) {
    return;
  }
  if (Object.keys(body).length === 0 && getElement("enforcement-notice").textContent) {
    tracker.setLine("error", "The form is empty, so nothing further was saved.");
    return;
  }
  body.expires &&= convertExpiry(body.expires);
  const previous = new Map(tracker.report?.exemptions.map((exemption) => [exemption.id, exemption]));
  /** @param {Enforcement | null} report */
  const findAdded = (report) =>
    report?.exemptions.find((exemption) => exemption.comment === body.comment && JSON.stringify(previous.get(exemption.id)) !== JSON.stringify(exemption));
  /** @param {Enforcement} report */
  const describeEffect = (report) => {
    const added = findAdded(report);
    return added ? describeAddition(added, previous.get(added.id)) : null;
  };
  if (await sendChange({ key, action: `Adding the exemption "${body.comment ?? ""}"`, describeEffect }, "POST", "exemptions", body)) {
    if (JSON.stringify(readForm()) === key) {
      form.reset();
    }
    const added = findAdded(tracker.report);
    if (added === undefined) {
      tracker.showNotice("This exemption already exists.", (report) => report.exemptions.some(({ comment }) => comment === body.comment));
    }
    if (tracker.report?.exemption_matches === false && session !== null) {
      await warnOfUnmatchedExemption(session, added ?? body);
    }
  }
}

/** @param {RouterCounts} router @returns {Row} */
function createRouterRow({ address, mode, leak_count, exempt_count, unrouted_prefix_count }) {
  if (visibility?.downBgpAddresses.includes(address)) {
    return [address, "no BGP session: this node rejects nothing there", "invalid"];
  }
  const text = `${formatLabel(mode)}; leaks: ${leak_count}, exempt: ${exempt_count}, prefixes with no other route: ${unrouted_prefix_count}`;
  return visibility?.limitation ? [address, `${text}; ${visibility.limitation}`, "unknown"] : [address, text];
}

function renderEnforcement() {
  const report = tracker.report;
  const isOperator = session?.access === "operator";
  const otherMode = report?.mode === "enforce" ? "report_only" : "enforce";
  setText(getElement("enforcement-mode"), pollError ? "unknown" : formatLabel(report?.mode ?? ""));
  setText(getElement("switch-mode"), `Switch to ${formatLabel(otherMode)}`);
  getElement("switch-mode").onclick = () => switchMode(otherMode);
  getElement("enforcement-controls").hidden = !isOperator || report === null;
  const routers = visibility === null ? [] : (report?.routers ?? []);
  renderRows("enforcement-status", pollError ? [["Not loaded", pollError, "invalid"]] : routers.map(createRouterRow));
  const list = getElement("exemptions");
  list.classList.toggle("muted", pollError !== "");
  renderList(list, report?.exemptions ?? [], JSON.stringify, (exemption) => {
    const item = appendElement(list, "li");
    appendElement(item, "span", `${describeExemption(exemption)} `);
    if (isOperator) {
      appendElement(item, "button", "Remove", "secondary").onclick = () => removeExemption(exemption);
    }
    return item;
  });
}

/** @param {RouteVisibility} newVisibility */
export function setEnforcementVisibility(newVisibility) {
  visibility = newVisibility;
  renderEnforcement();
}

/** Discards all that belongs to the previous session. @param {Session | null} newSession */
export function resetEnforcement(newSession) {
  session = newSession;
  visibility = null;
  pollError = "";
  tracker.clearState();
  form.reset();
  renderEnforcement();
}

/** @param {Session} current */
export async function refreshEnforcement(current) {
  const message = await tracker.pollReport(current).then(() => "", getMessage);
  if (current === session) {
    pollError = message;
    renderEnforcement();
  }
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  addExemption();
});
