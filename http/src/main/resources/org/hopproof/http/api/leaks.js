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
  appendElement(summary, "a", `Incident ${incident.id}`, "incident-id").setAttribute("href", `#${fragment}`);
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
    setText(status, await downloadEvidence(session, route, `incident-${incident.id}.jsonl`, (result) => checkIncidentEvidence(incident, result)));
  }
}

/** @param {HTMLElement} item @param {Incident} incident */
function updateIncident(item, incident) {
  const { start, end, prefix_count, peak_prefix_count, neighbors, example } = incident;
  const state = getChild(item, ".state");
  // An incident also ends when its proof lapses.
  const [label, className] = end === null ? ["leaking", "invalid"] : limitation === "" ? ["ended", "muted"] : ["unproven now, may still leak", "unknown"];
  setText(state, label);
  state.className = `state ${className}`;
  const peak = prefix_count < peak_prefix_count ? `, at most ${formatCount(peak_prefix_count)}` : "";
  setText(getChild(item, ".prefixes"), end === null ? formatAmount(prefix_count, "prefix", "prefixes") + peak : formatAmount(peak_prefix_count, "prefix", "prefixes"));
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
  appendElement(row, "td", route.leaker ? `AS${route.leaker}` : "-", "invalid");
  appendElement(row, "td", route.session, "muted");
  appendElement(row, "td", formatTime(route.since), "muted");
  return row;
}

/** @param {string} id @param {number} itemCount @param {string} emptyText */
function renderPlaceholder(id, itemCount, emptyText) {
  getElement(id).hidden = itemCount > 0;
  setText(getElement(id), !lists?.isCurrent || limitation === null ? "Not loaded." : limitation ? `Unknown: ${limitation}.` : emptyText);
}

function renderLeaks() {
  const { incidents = [], routes = [] } = (limitation !== null && lists) || {};
  renderPlaceholder("no-incidents", incidents.length, "No incident.");
  renderList(getElement("incidents"), incidents, (incident) => `${incident.id} ${incident.start}`, createIncident, updateIncident);
  renderPlaceholder("no-routes", routes.length, "None.");
  getElement("routes").hidden = routes.length === 0;
  /** @param {LeakedRoute} route */
  const getKey = (route) => [route.incident, route.prefix, route.session, route.as_path, route.since].join(" ");
  renderList(getChild(getElement("routes"), "tbody"), routes, getKey, createRouteRow);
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
  const counts = `${formatCount(network.open_incident_count)} open, ${formatAmount(network.leak_count, "route")}`;
  setText(getElement("leak-counts"), limitation ? `${counts} proven; ${limitation}` : counts);
  renderLeaks();
}

/** Discards all that belongs to the previous session. @param {Session | null} newSession */
export function resetLeaks(newSession) {
  session = newSession;
  filterKey = null;
  limitation = null;
  setText(getElement("leak-counts"), "");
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

getElement("filter-form").addEventListener("reset", (event) => applyFilter(event, () => ""));
getElement("filter-form").addEventListener("submit", (event) => applyFilter(event, (name) => getInput(`filter-${name}`).value.trim()));
