// @ts-check

import { getMessage, requestNetwork } from "./api.js";
import { appendElement, createParameters, formatAmount, formatAsns, formatCount, formatSentence, formatTime, getChild, getElement, getInput, renderList, setText } from "./dom.js";
import { listCitations } from "./ramps.js";

const INCIDENT_PAGE_SIZE = 10;
const ROUTE_PAGE_SIZE = 50;

/** The position in a paged listing, and its two buttons. */
class Pager {
  /** The cursors of the pages after the first, up to the shown one. @type {string[]} */
  cursors = [];

  /** @type {string | null} */
  nextCursor = null;

  /** @param {string} id */
  constructor(id) {
    this.element = getElement(id);
    getChild(this.element, ".previous").onclick = () => {
      this.cursors.pop();
      refreshLeaks();
    };
    getChild(this.element, ".next").onclick = () => {
      if (this.nextCursor !== null) {
        this.cursors.push(this.nextCursor);
        this.nextCursor = null;
        refreshLeaks();
      }
    };
  }

  /** @param {string | null} nextCursor */
  renderButtons(nextCursor) {
    this.nextCursor = nextCursor;
    this.element.hidden = nextCursor === null && this.cursors.length === 0;
    getChild(this.element, ".previous").ariaDisabled = String(this.cursors.length === 0);
    getChild(this.element, ".next").ariaDisabled = String(nextCursor === null);
  }
}

const incidentPager = new Pager("incident-pages");
const routePager = new Pager("route-pages");

/** @type {Session | null} */
let session = null;

/** @type {Record<string, string | number>} */
let filter = {};
let requestCount = 0;

/** @param {Element} parent @param {Route} route */
function appendPathLink(parent, route) {
  const path = route.as_path.join(" ");
  const fragment = createParameters({ as: session?.asn, path, role: route.neighbor_role });
  appendElement(parent, "a", path, "path").setAttribute("href", `#${fragment}`);
}

/** @param {Incident} incident */
function createIncident(incident) {
  const item = appendElement(getElement("incidents"), "li");
  const details = appendElement(item, "details");
  const summary = appendElement(details, "summary");
  const link = incident.leaker === 0 ? "Further links" : `AS${incident.leaker} to AS${incident.receiver}`;
  appendElement(summary, "strong", link);
  ["state", "prefixes", "neighbors muted", "period muted"].forEach((className) => appendElement(summary, "span", "", className));
  appendElement(details, "div", "", "evidence");
  appendElement(details, "button", "List its routes", "secondary").onclick = () => setFilter({ incident: incident.id });
  return item;
}

/** @param {HTMLElement} item @param {Incident} incident */
function updateIncident(item, { start, end, prefix_count, peak_prefix_count, neighbors, example }) {
  const state = getChild(item, ".state");
  setText(state, end === null ? "leaking" : "ended");
  state.className = end === null ? "state invalid" : "state muted";
  const peak = prefix_count < peak_prefix_count ? `, at most ${formatCount(peak_prefix_count)}` : "";
  setText(getChild(item, ".prefixes"), end === null ? formatAmount(prefix_count, "prefix", "prefixes") + peak : formatAmount(peak_prefix_count, "prefix", "prefixes"));
  setText(getChild(item, ".neighbors"), `received from ${formatAsns(neighbors)}`);
  setText(getChild(item, ".period"), end === null ? `since ${formatTime(start)}` : `${formatTime(start)} to ${formatTime(end)}`);
  getChild(item, "button").hidden = end !== null;
  const evidence = getChild(item, ".evidence");
  renderList(evidence, [example], JSON.stringify, () => {
    const block = appendElement(evidence, "div");
    const doubt = example.is_leaker_certain ? "" : " Some answers are missing, so an earlier network of the path may be the leaker.";
    appendElement(block, "p", formatSentence(example.explanation) + doubt);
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

/** @param {Incident[]} incidents @param {LeakedRoute[]} routes */
function renderLeaks(incidents, routes) {
  getElement("no-incidents").hidden = incidents.length > 0;
  renderList(getElement("incidents"), incidents, (incident) => `${incident.id} ${incident.start}`, createIncident, updateIncident);
  getElement("no-routes").hidden = routes.length > 0;
  getElement("routes").hidden = routes.length === 0;
  /** @param {LeakedRoute} route */
  const getKey = (route) => [route.incident, route.prefix, route.session, route.as_path, route.since].join(" ");
  renderList(getChild(getElement("routes"), "tbody"), routes, getKey, createRouteRow);
}

export async function refreshLeaks() {
  const requestNumber = ++requestCount;
  /** @param {string} path @param {Pager} pager @param {Record<string, number | null>} fields */
  const requestPage = (path, pager, fields) =>
    session && requestNetwork(session, `${path}?${createParameters({ ...filter, ...fields, cursor: pager.cursors.at(-1) })}`);
  try {
    const [incidentPage, routePage] = await Promise.all([
      requestPage("incidents", incidentPager, { limit: INCIDENT_PAGE_SIZE }),
      requestPage("leaks", routePager, { limit: ROUTE_PAGE_SIZE, state: null }),
    ]);
    if (requestNumber === requestCount && session !== null) {
      setText(getElement("leaks-error"), "");
      renderLeaks(incidentPage.incidents, routePage.routes);
      incidentPager.renderButtons(incidentPage.next_cursor);
      routePager.renderButtons(routePage.next_cursor);
    }
  } catch (error) {
    if (requestNumber === requestCount) {
      setText(getElement("leaks-error"), formatSentence(`this list is not current: ${getMessage(error)}`));
    }
  }
}

/** @param {NetworkStatus} network */
export function renderLeakCounts(network) {
  const counts = `${formatCount(network.open_incident_count)} open, ${formatAmount(network.leak_count, "route")}`;
  setText(getElement("leak-counts"), counts);
}

/** @param {Record<string, string | number>} fields */
function setFilter(fields) {
  filter = fields;
  incidentPager.cursors = [];
  routePager.cursors = [];
  getElement("clear-filter").hidden = createParameters(fields).size === 0;
  refreshLeaks();
}

/** Starts again at the first pages, with no filter. @param {Session | null} newSession */
export function resetLeaks(newSession) {
  session = newSession;
  renderLeaks([], []);
  /** @type {HTMLFormElement} */ (getElement("filter-form")).reset();
}

getElement("filter-form").addEventListener("reset", () => setFilter({}));
getElement("filter-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setFilter(Object.fromEntries(["leaker", "neighbor", "prefix", "state"].map((name) => [name, getInput(`filter-${name}`).value.trim()])));
});
