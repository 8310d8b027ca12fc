// @ts-check

import { getMessage, requestNetwork } from "./api.js";
import { appendElement, formatAmount, formatCount, formatLabel, formatSentence, formatTime, getElement, renderList, renderRows } from "./dom.js";

/** A host syncs with the log at least every 5 s. */
const LATE_SYNC_MILLIS = 7000;

/** The node scans its routes to count the undecided ones. The page then waits for this multiple of the scan's duration. */
const SCAN_DELAY_FACTOR = 30;

/** The schedule of the session's scans, in the time of `performance.now`. */
let scanSchedule = { nextMillis: 0 };

/** @type {{health: Alert[], budget: Alert[]}} */
const alertsBySource = { health: [], budget: [] };

/** @param {"health" | "budget"} source @param {Alert[]} sourceAlerts replace the earlier ones of `source` */
export function renderAlerts(source, sourceAlerts) {
  alertsBySource[source] = sourceAlerts;
  const alerts = Object.values(alertsBySource).flat();
  const list = getElement("alerts");
  renderList(list, alerts, (alert) => alert.text, (alert) => appendElement(list, "li", formatSentence(alert.text), alert.level));
}

/** @param {HostStatus["log"]} log */
const isSyncLate = (log) => log.usable && (log.sync_age_ms ?? 0) > LATE_SYNC_MILLIS;

/** @param {HostStatus} host @param {NetworkStatus} network @returns {RouteVisibility} */
export function findRouteVisibility({ log, transport }, { routers, hosts, unknown_incident_count }) {
  const cause = !log.usable ? "the log" : transport.relays.some((relay) => relay.is_connected) ? "" : "a relay";
  const downRouters = routers.filter((router) => !router.is_established);
  const downAddresses = [...new Set(downRouters.map((router) => router.address))];
  const downProtocols = [...new Set(downRouters.map((router) => router.protocol.toUpperCase()))];
  const lostLeaks = unknown_incident_count > 0 ? "routers may still use the routes of the unknown incidents" : "";
  return {
    limitation: cause && `without ${cause}, routers may use leaks that the node cannot prove`,
    sessionLimitation: downAddresses.length > 0 ? `without a ${downProtocols.join(" or ")} session, ${downAddresses.join(" and ")} may use leaks that the node cannot see` : lostLeaks,
    downBgpAddresses: downRouters.filter((router) => router.protocol === "bgp").map((router) => router.address),
    isCredentialUnconfirmed: !log.usable && hosts.length > 1,
  };
}

/** @param {HostStatus} host @param {NetworkStatus} network @returns {Alert[]} */
export function findHealthAlerts(host, network) {
  const action = network.operator_action;
  const isActionListed = action === null || host.problems.some((problem) => problem.includes(action));
  const problems = isActionListed ? host.problems : [...host.problems, action];
  const logWarnings = isSyncLate(host.log) ? ["the log does not respond, so changes wait, and verdicts will become unknown; check its replicas"] : [];
  return [
    ...problems.map((text) => /** @type {Alert} */ ({ level: "invalid", text })),
    ...[...logWarnings, ...host.warnings, ...network.warnings].map((text) => /** @type {Alert} */ ({ level: "unknown", text })),
  ];
}

/** @param {number} seconds */
function formatAge(seconds) {
  return seconds < 120 ? `${seconds} s` : seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/** @param {HostStatus} host @param {NetworkStatus} network @returns {Row[]} */
function createNetworkRows({ ready }, { state, epoch, received_questions, hosts }) {
  /** @type {Row[]} */
  const hostRows = hosts.map((host) => {
    const name = host.is_local ? "This host" : (host.address ?? host.fingerprint.slice(0, 16));
    if (!host.is_bound) {
      return [name, "not started yet", "invalid"];
    }
    // The directory lists a host whether or not it runs.
    return host.is_local ? [name, "joined", "valid"] : [name, "joined; its state is on its own page"];
  });
  return [
    state === "ready" && ready ? ["State", "ready", "valid"] : ["State", state === "ready" ? "not ready" : formatLabel(state), "invalid"],
    ["Epoch", formatCount(epoch)],
    ["Questions received", formatCount(received_questions)],
    ...(hostRows.length > 0 ? hostRows : [/** @type {Row} */ (["Standbys", "none"])]),
  ];
}

/** @param {HostStatus} host @returns {Row[]} */
function createLogRows({ log }) {
  return [
    isSyncLate(log) ? ["State", "not responding", "unknown"] : ["State", log.usable ? "in sync" : "no sync: verdicts are unknown", log.usable ? "valid" : "invalid"],
    ["Last sync", log.sync_age_ms === null ? "never" : `${(log.sync_age_ms / 1000).toFixed(1)} s ago`],
    ["Height", formatCount(log.height)],
    ["Members", formatCount(log.member_count)],
  ];
}

/** @param {HostStatus} host @returns {Row[]} */
function createRelayRows({ transport }) {
  /** @type {Row[]} */
  const relayRows = transport.relays.map((relay) =>
    relay.is_connected ? [relay.address, `connected, ${relay.round_trip_millis} ms`, "valid"] : [relay.address, "down", "invalid"],
  );
  const unreachableCount = transport.unreachable_network_count;
  return [
    ...(relayRows.length > 0 ? relayRows : [/** @type {Row} */ (["Relays", "none", "invalid"])]),
    ["Hosts reachable", `${formatCount(transport.reachable_host_count)} of ${formatCount(transport.host_count)}`],
    ["Members unreachable", formatCount(unreachableCount), unreachableCount > 0 ? "unknown" : "valid"],
  ];
}

/** @param {NetworkStatus} network @returns {Row[]} */
function createRouterRows({ routers }) {
  if (routers.length === 0) {
    return [["BGP and BMP sessions", "none configured"]];
  }
  return routers.map((router) => {
    const name = `${router.protocol.toUpperCase()} ${router.address}`;
    return router.is_established ? [name, `up, ${formatAmount(router.route_count, "route")}`, "valid"] : [name, "down", "invalid"];
  });
}

/** @param {HostStatus} host @returns {Row[]} */
function createAspaRows({ aspa }) {
  if (aspa.state === "off") {
    return [["Source", "none configured"]];
  }
  return [
    ["Source", aspa.state, aspa.state === "current" ? "valid" : "invalid"],
    ["Records in use", formatCount(aspa.record_count)],
    ["Age", aspa.age_seconds === null ? "no document" : formatAge(aspa.age_seconds)],
  ];
}

/** @param {Session} session */
export async function refreshUndecidedCount(session) {
  const schedule = scanSchedule;
  const startMillis = performance.now();
  if (startMillis < schedule.nextMillis) {
    return;
  }
  schedule.nextMillis = Infinity;
  const [text, className] = await requestNetwork(session, "undecided?limit=0").then(
    ({ undecided_route_count, watched_route_count }) => [
      `${formatCount(undecided_route_count)} of ${formatCount(watched_route_count)} at ${formatTime(new Date().toISOString()).slice(11)} UTC`,
      undecided_route_count > 0 ? "unknown" : "",
    ],
    (error) => [`not counted: ${getMessage(error)}`, "unknown"],
  );
  schedule.nextMillis = performance.now() + SCAN_DELAY_FACTOR * (performance.now() - startMillis);
  if (schedule === scanSchedule) {
    renderRows("undecided-status", [["Undecided routes", text, className]]);
  }
}

export function resetHealth() {
  scanSchedule = { nextMillis: 0 };
  ["network", "log", "relay", "router", "undecided", "aspa"].forEach((name) => renderRows(`${name}-status`, []));
  renderAlerts("health", []);
}

/** @param {HostStatus} host @param {NetworkStatus} network */
export function renderHealth(host, network) {
  renderRows("network-status", createNetworkRows(host, network));
  renderRows("log-status", createLogRows(host));
  renderRows("relay-status", createRelayRows(host));
  renderRows("router-status", createRouterRows(network));
  renderRows("aspa-status", createAspaRows(host));
}
