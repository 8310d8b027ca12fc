// @ts-check

import { RequestError, getMessage, requestNetwork } from "./api.js";
import { appendElement, createParameters, formatAmount, formatAsns, formatCount, formatSentence, formatTime, getChild, getElement, getInput, renderList, setText } from "./dom.js";
import { checkIncidentEvidence, downloadEvidence } from "./evidence.js";
import { listCitations } from "./ramps.js";
import { startLookup } from "./verify.js";
import { createRouteFields, pushView, readView, replaceView } from "./view.js";

const INCIDENT_PAGE_SIZE = 10;
const ROUTE_PAGE_SIZE = 50;
const FILTER_NAMES = ["incident", "leaker", "neighbor", "prefix", "state"];

/** The label and the class of each state. */
const INCIDENT_STATES = {
  leaking: ["leaking", "invalid"],
  held: ["held without a proof", "unknown"],
  unknown: ["unproven now, may still leak", "unknown"],
  ended: ["ended", "muted"],
};

/** @type {Record<string, string>} */
const ACTION_LABELS = { rejected: "rejected", would_reject: "in use: only reported", exempt: "in use: exempt", over_limit: "in use: over the limit",
  unconfirmed: "filtered, unconfirmed", still_in_use: "in use: the router ignores the filter", not_in_filter: "in use: not in the filter" };

/** The position in a paged listing, and its two buttons. */
class Pager {
  /** @type {string | null} */
  nextCursor = null;

  /** @param {string} id @param {string} fieldName the field of the view that holds the cursors */
  constructor(id, fieldName) {
    this.element = getElement(id);
    this.fieldName = fieldName;
    getChild(this.element, ".previous").onclick = () => pushView({ [fieldName]: this.cursors.slice(0, -1).join(".") });
    getChild(this.element, ".next").onclick = () => {
      const cursor = this.nextCursor;
      this.nextCursor = null;
      if (cursor !== null) {
        pushView({ [fieldName]: [...this.cursors, cursor].join(".") });
      }
    };
  }

  /** The cursors of the pages after the first, up to the shown one. */
  get cursors() {
    return readView()[this.fieldName]?.split(".") ?? [];
  }

  /** Moves to the previous page if this one is empty, and returns whether it did. @param {number} itemCount */
  leaveEmptyPage(itemCount) {
    const isPastEnd = itemCount === 0 && this.cursors.length > 0;
    if (isPastEnd) {
      replaceView({ [this.fieldName]: this.cursors.slice(0, -1).join(".") });
    }
    return isPastEnd;
  }

  /** @param {string | null} nextCursor */
  renderButtons(nextCursor) {
    this.nextCursor = nextCursor;
    this.element.hidden = nextCursor === null && this.cursors.length === 0;
    getChild(this.element, ".previous").ariaDisabled = String(this.cursors.length === 0);
    getChild(this.element, ".next").ariaDisabled = String(nextCursor === null);
  }
}

const incidentPager = new Pager("incident-pages", "incident_cursors");
const routePager = new Pager("route-pages", "route_cursors");

/** @type {Session | null} */
let session = null;
let requestCount = 0;

/** The filter that the view last wrote to the form. @type {string | null} */
let filterKey = null;

/** The last lists for that filter. @type {{incidents: Incident[], routes: LeakedRoute[], isCurrent: boolean} | null} */
let lists = null;

/** Why the node may miss leaks, "" if it can verify routes, or null before its first status. @type {string | null} */
let limitation = null;

/** Why the node may miss the leaks of some routers, or "". */
let sessionLimitation = "";

/** Whether the network has a standby and the log is stale. The node then refuses both lists. */
let isCredentialUnconfirmed = false;

/** Returns the text and the class of a state from the lists, which is only a past one if they are outdated. @param {string[]} state */
const qualifyState = ([label, className]) => (lists?.isCurrent ? [label, className] : [`not known now (was ${label})`, "unknown"]);

/** @param {Element} parent @param {Route} route */
function appendPathLink(parent, route) {
  const fields = createRouteFields(route);
  const link = appendElement(parent, "a", fields.path, "path");
  link.setAttribute("href", `#${createParameters({ as: session?.asn, ...fields })}`);
  link.onclick = (event) => {
    if (!event.ctrlKey && !event.metaKey && !event.shiftKey) {
      event.preventDefault();
      startLookup(fields, null);
    }
  };
}

/** @param {Incident} incident */
function createIncident(incident) {
  const item = appendElement(getElement("incidents"), "li");
  const details = appendElement(item, "details");
  const summary = appendElement(details, "summary");
  const link = incident.leaker === 0 ? "Further links" : `AS${incident.leaker} to AS${incident.receiver}`;
  const fragment = createParameters({ as: session?.asn, incident: incident.id });
  const anchor = appendElement(summary, "a", `Incident ${incident.id}`, "incident-id");
  anchor.setAttribute("href", `#${fragment}`);
  anchor.onclick = () => details.setAttribute("open", "");
  details.toggleAttribute("open", Number(readView().incident) === incident.id);
  appendElement(summary, "strong", link);
  ["state", "prefixes", "neighbors muted", "period muted"].forEach((className) => appendElement(summary, "span", "", className));
  appendElement(details, "div", "", "evidence");
  appendElement(details, "button", "Download evidence", "secondary");
  appendElement(details, "p", "", "hint").role = "status";
  return item;
}

/** @param {Incident} incident @param {Element} status receives the outcome */
async function downloadIncident(incident, status) {
  if (session !== null) {
    setText(status, "Requesting the proofs…");
    const route = { text: JSON.stringify(incident.example.route) };
    const current = session;
    const saved = await requestNetwork(current, `incidents/evidence?incident=${incident.id}`).catch(() => undefined);
    setText(status, await downloadEvidence(current, route, `incident-${incident.id}.jsonl`, (result) => checkIncidentEvidence(incident, result), saved));
  }
}

/** @param {HTMLElement} item @param {Incident} incident */
function updateIncident(item, incident) {
  const { start, end, prefix_count, peak_prefix_count, neighbors, example } = incident;
  const state = getChild(item, ".state");
  const [label, className] = incident.state === "ended" ? INCIDENT_STATES.ended : qualifyState(INCIDENT_STATES[incident.state]);
  setText(state, label);
  state.className = `state ${className}`;
  const peak = prefix_count < peak_prefix_count ? `, at most ${formatCount(peak_prefix_count)}` : "";
  setText(getChild(item, ".prefixes"), prefix_count > 0 ? formatAmount(prefix_count, "prefix", "prefixes") + peak : formatAmount(peak_prefix_count, "prefix", "prefixes"));
  setText(getChild(item, ".neighbors"), `received from ${formatAsns(neighbors)}`);
  setText(getChild(item, ".period"), end === null ? `since ${formatTime(start)} UTC` : `${formatTime(start)} to ${formatTime(end)} UTC`);
  getChild(item, "button").onclick = () => downloadIncident(incident, getChild(item, ".hint"));
  const evidence = getChild(item, ".evidence");
  renderList(evidence, [example], JSON.stringify, () => {
    const block = appendElement(evidence, "div");
    const isExplained = example.is_leaker_certain || example.possibly_incomplete_policies;
    const caveat = isExplained ? "" : " Another network of the path may be the leaker.";
    appendElement(block, "p", formatSentence(example.explanation) + caveat);
    appendPathLink(appendElement(block, "p", `For example ${example.route.prefix ?? "a route"}: `), example.route);
    for (const { claim, source } of example.evidence.flatMap(listCitations)) {
      appendElement(block, "p", `${source}: ${claim}`, "muted");
    }
    return block;
  });
}

/** @param {LeakedRoute} route */
function createRouteRow(route) {
  const row = appendElement(getChild(getElement("routes"), "tbody"), "tr");
  appendElement(row, "td", route.prefix ?? "-");
  appendPathLink(appendElement(row, "td"), route);
  appendElement(row, "td", "", "attribution");
  appendElement(row, "td", "", "action");
  appendElement(row, "td", route.session, "muted");
  appendElement(row, "td", formatTime(route.since), "muted");
  return row;
}

/** Only a BGP session has an action. @param {HTMLElement} row @param {LeakedRoute} route */
function updateRouteRow(row, { action, leak_held, leaker, possibly_incomplete_policies = [] }) {
  const attribution = getChild(row, ".attribution");
  const alternatives = possibly_incomplete_policies.map((asn) => `, or AS${asn} omits a provider`).join("");
  setText(attribution, leaker ? `AS${leaker}${alternatives}` : "-");
  attribution.className = `attribution ${alternatives ? "unknown" : "invalid"}`;
  const cell = getChild(row, ".action");
  const [label, className] = qualifyState([(action ? ACTION_LABELS[action] : "reported") + (leak_held ? ", held" : ""), action === "rejected" ? "valid" : "unknown"]);
  setText(cell, label);
  cell.className = `action ${className}`;
}

/** @param {string} id @param {number} itemCount @param {string} emptyText */
function renderPlaceholder(id, itemCount, emptyText) {
  getElement(id).hidden = itemCount > 0;
  const missingText = isCredentialUnconfirmed ? "Not available without the log, since another host may have replaced the credential." : "Not loaded.";
  setText(getElement(id), !lists?.isCurrent || limitation === null ? missingText : limitation ? `Unknown: ${limitation}.` : emptyText);
}

function renderLeaks() {
  const { incidents = [], routes = [] } = (limitation !== null && lists) || {};
  const view = readView();
  const filterNames = FILTER_NAMES.filter((name) => view[name]);
  const noIncidentText = filterNames.length > 0 ? "No incident matches the filter" : "No incident";
  const noRouteText = filterNames.some((name) => name !== "state") ? "No route matches the filter." : "None.";
  renderPlaceholder("no-incidents", incidents.length, sessionLimitation ? `${noIncidentText}, but ${sessionLimitation}.` : `${noIncidentText}.`);
  renderList(getElement("incidents"), incidents, (incident) => `${incident.id} ${incident.start}`, createIncident, updateIncident);
  renderPlaceholder("no-routes", routes.length, sessionLimitation ? `Unknown: ${sessionLimitation}.` : noRouteText);
  getElement("routes").hidden = routes.length === 0;
  /** @param {LeakedRoute} route */
  const getKey = (route) => [route.incident, route.prefix, route.session, route.as_path, route.since].join(" ");
  renderList(getChild(getElement("routes"), "tbody"), routes, getKey, createRouteRow, updateRouteRow);
}

/** Marks the filter's input that `message` names. @param {string} message */
function renderError(message) {
  const [, name, cause] = /^query parameter (\w+): (.*)/s.exec(message) ?? [];
  FILTER_NAMES.forEach((candidate) => (getInput(`filter-${candidate}`).ariaInvalid = String(candidate === name)));
  setText(getElement("leaks-error"), message && formatSentence(name ? `the ${name} filter is not valid: ${cause}` : message));
}

export async function refreshLeaks() {
  const view = readView();
  const filter = Object.fromEntries(FILTER_NAMES.map((name) => [name, view[name]]));
  const requestNumber = ++requestCount;
  /** @param {string} path @param {Pager} pager @param {Record<string, number | null>} fields */
  const requestPage = (path, pager, fields) =>
    session && requestNetwork(session, `${path}?${createParameters({ ...filter, ...fields, cursor: pager.cursors.at(-1) })}`);
  try {
    const [incidentPage, routePage] = await Promise.all([
      requestPage("incidents", incidentPager, { limit: INCIDENT_PAGE_SIZE, open_first: 1 }),
      requestPage("leaks", routePager, { limit: ROUTE_PAGE_SIZE, state: null }),
    ]);
    if (requestNumber !== requestCount || session === null) {
      return;
    }
    if (incidentPager.leaveEmptyPage(incidentPage.incidents.length) || routePager.leaveEmptyPage(routePage.routes.length)) {
      await refreshLeaks();
    } else {
      renderError("");
      lists = { incidents: incidentPage.incidents, routes: routePage.routes, isCurrent: true };
      renderLeaks();
      incidentPager.renderButtons(incidentPage.next_cursor);
      routePager.renderButtons(routePage.next_cursor);
    }
  } catch (error) {
    if (requestNumber === requestCount) {
      const isBadInput = error instanceof RequestError && error.status === 400;
      renderError((isBadInput || lists === null ? "" : "this list is not current: ") + getMessage(error));
      lists &&= { ...lists, isCurrent: false };
      renderLeaks();
    }
  }
}

/** @param {NetworkStatus} network @param {RouteVisibility} visibility */
export function renderLeakStatus(network, visibility) {
  limitation = visibility.limitation;
  sessionLimitation = visibility.sessionLimitation;
  isCredentialUnconfirmed = visibility.isCredentialUnconfirmed;
  const { open_incident_count, unknown_incident_count, leak_count, held_leak_count } = network;
  const clauses = [
    `${formatCount(open_incident_count - unknown_incident_count)} active, ${formatAmount(leak_count, "route")}`,
    held_leak_count > 0 ? `${formatCount(held_leak_count)} held` : "",
    unknown_incident_count > 0 ? formatAmount(unknown_incident_count, "unknown incident") : "",
    limitation || sessionLimitation,
  ];
  setText(getElement("leak-counts"), clauses.filter(Boolean).join("; "));
  getElement("release-holds").hidden = held_leak_count === 0 || session?.access !== "operator";
  renderLeaks();
}

/** Discards all that belongs to the previous session. @param {Session | null} newSession */
export function resetLeaks(newSession) {
  session = newSession;
  filterKey = null;
  limitation = null;
  isCredentialUnconfirmed = false;
  ["leak-counts", "release-status"].forEach((id) => setText(getElement(id), ""));
  getElement("release-holds").hidden = true;
}

/** Shows the lists with the filter and the pages of the view. An unchanged filter leaves its form as it is. */
export function showLeaks() {
  const view = readView();
  const values = FILTER_NAMES.map((name) => view[name] ?? "");
  if (JSON.stringify(values) !== filterKey) {
    filterKey = JSON.stringify(values);
    FILTER_NAMES.forEach((name, index) => (getInput(`filter-${name}`).value = values[index]));
    getElement("clear-filter").hidden = !values.some(Boolean);
    lists = null;
    renderError("");
    renderLeaks();
    [incidentPager, routePager].forEach((pager) => pager.renderButtons(null));
  }
  refreshLeaks();
}

/** @param {Event} event @param {(name: string) => string} getValue */
function applyFilter(event, getValue) {
  event.preventDefault();
  const filter = Object.fromEntries(FILTER_NAMES.map((name) => [name, getValue(name)]));
  filterKey = null;
  pushView({ ...filter, [incidentPager.fieldName]: null, [routePager.fieldName]: null });
}

async function releaseHolds() {
  const current = session;
  const condition = isCredentialUnconfirmed ? " once the network's other hosts have released them too" : "";
  if (current !== null && confirm(`Release the leaks that this host holds? Routers may then use them${condition}.`)) {
    const outcome = await requestNetwork(current, "enforcement/release", "").then(
      ({ released_count }) => `released ${formatAmount(released_count, "held route")} at this host; routers may use the leaks${condition}`,
      (error) => `the release is not acknowledged: ${getMessage(error)}`,
    );
    if (current === session) {
      setText(getElement("release-status"), formatSentence(outcome));
    }
  }
}

getElement("release-holds").addEventListener("click", releaseHolds);
getElement("filter-form").addEventListener("reset", (event) => applyFilter(event, () => ""));
getElement("filter-form").addEventListener("submit", (event) => applyFilter(event, (name) => getInput(`filter-${name}`).value.trim()));
