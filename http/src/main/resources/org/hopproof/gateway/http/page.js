// The URL fragment holds the network, the path and the role. The credential is kept in sessionStorage only.
// Text from the node or the user is always set with textContent.

import { drawRamps } from "./ramps.js";

const REFRESH_MILLIS = 3000;
const REQUEST_TIMEOUT_MILLIS = 10000;
const RECENT_LEAK_COUNT = 10;
const NETWORK_PANELS = ["session", "verify-panel", "network-panel", "budget-panel", "leaks-panel"];

/** The signed-in network as { asn, access, credential }, or null. */
let session = null;
let navigationCount = 0;
let shownLeaks = null;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
const formatLabel = (label) => label.replaceAll("_", " ");
const readFragment = () => new URLSearchParams(location.hash.slice(1));

function createFragment(fields) {
  return "#" + new URLSearchParams(Object.entries(fields).filter(([, value]) => value));
}

function appendElement(parent, tagName, text = "") {
  const element = parent.appendChild(document.createElement(tagName));
  element.textContent = text;
  return element;
}

async function fetchText(path, headers = {}) {
  let response;
  try {
    response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  } catch {
    throw new Error("The node does not respond.");
  }
  if (!response.ok) {
    throw new Error((await response.json()).error);
  }
  return response.text();
}

function fetchFromNetwork({ asn, credential }, path) {
  return fetchText(`v1/networks/${encodeURIComponent(asn)}/${path}`, { Authorization: `Bearer ${credential}` });
}

/** Fills a definition list from rows of [name, value, optional class name]. */
function showRows(id, rows) {
  const list = getElement(id);
  list.replaceChildren();
  for (const [name, value, className = ""] of rows) {
    appendElement(list, "dt", name);
    appendElement(list, "dd", value).className = className;
  }
}

async function refreshCard(id, loadRows) {
  showRows(id, await loadRows().catch((error) => [["State", error.message, "invalid"]]));
}

async function loadLogRows({ credential }) {
  const { log } = JSON.parse(await fetchText("status", { Authorization: `Bearer ${credential}` }));
  return [
    ["State", log.usable ? "in sync" : "stale: verdicts are unknown", log.usable ? "valid" : "invalid"],
    ["Last sync", log.sync_age_ms === null ? "never" : `${(log.sync_age_ms / 1000).toFixed(1)} s ago`],
    ["Height", formatCount(log.height)],
    ["Members", formatCount(log.member_count)],
  ];
}

async function loadNetworkRows(current) {
  const status = JSON.parse(await fetchFromNetwork(current, "status"));
  return [
    ["State", formatLabel(status.state), status.operator_action ? "invalid" : "valid"],
    ...(status.operator_action ? [["Action", status.operator_action]] : []),
    ["Epoch", formatCount(status.epoch)],
    ["Questions received", formatCount(status.received_questions)],
    ["Leaks found", formatCount(status.leak_count)],
  ];
}

async function loadBudgetRows(current) {
  if (current.access !== "operator") {
    return [["State", "needs the operator credential"]];
  }
  const budget = JSON.parse(await fetchFromNetwork(current, "budget"));
  const className = { open: "valid", tokens_only: "valid", near_limit: "unknown" }[budget.status] ?? "invalid";
  return [
    ["State", formatLabel(budget.status), className],
    ["Guesses spent", `${budget.spent_guess_count} of ${budget.effective_guess_limit}`],
    ["Questions refused", formatCount(budget.refused_count)],
    ["Blocked queriers", formatCount(budget.blocked_queriers.length)],
  ];
}

async function refreshLeaks(current) {
  const lines = await fetchFromNetwork(current, `events?follow=false&recent=${RECENT_LEAK_COUNT}`);
  if (current !== session || lines === shownLeaks) {
    return;
  }
  shownLeaks = lines;
  const events = lines.split("\n").filter(Boolean).map((line) => JSON.parse(line));
  const leaks = events.filter((event) => event.type === "leak").reverse();
  getElement("no-leaks").hidden = leaks.length > 0;
  getElement("leaks").hidden = leaks.length === 0;
  const body = getElement("leaks").tBodies[0];
  body.replaceChildren();
  for (const leak of leaks) {
    const row = appendElement(body, "tr");
    const path = leak.as_path.join(" ");
    appendElement(row, "td", leak.time.slice(0, 19).replace("T", " "));
    appendElement(row, "td", leak.prefix ?? "-");
    appendElement(appendElement(row, "td"), "a", path).href = createFragment({ as: current.asn, path, role: leak.neighbor_role });
    appendElement(row, "td", leak.leaker ? `AS${leak.leaker}` : "-");
  }
}

function refreshStatus() {
  const current = session;
  const requests = [];
  if (current) {
    requests.push(
      refreshCard("log-status", () => loadLogRows(current)),
      refreshCard("network-status", () => loadNetworkRows(current)),
      refreshCard("budget-status", () => loadBudgetRows(current)),
      refreshLeaks(current),
    );
  }
  return Promise.allSettled(requests);
}

async function pollStatus() {
  await refreshStatus();
  setTimeout(pollStatus, REFRESH_MILLIS);
}

function showResult(result) {
  const verdict = getElement("verdict");
  verdict.textContent = result.verdict + (result.reason ? `: ${formatLabel(result.reason)}` : "");
  verdict.className = result.verdict;
  getElement("explanation").textContent = result.explanation[0].toUpperCase() + result.explanation.slice(1) + ".";
  getElement("share-link").href = location.href;
  getElement("result").hidden = false;
  drawRamps(getElement("ramps"), result, session.asn);
}

/** Shows what the URL fragment names, or the sign-in form if this tab has no credential for its network. */
async function showFragment() {
  const navigation = ++navigationCount;
  const fragment = readFragment();
  session = JSON.parse(sessionStorage.getItem("session"));
  if (session && fragment.has("as") && fragment.get("as") !== String(session.asn)) {
    session = null;
  }
  getElement("sign-in-panel").hidden = session !== null;
  NETWORK_PANELS.forEach((id) => (getElement(id).hidden = session === null));
  getElement("network").value = fragment.get("as") ?? "";
  getElement("path").value = fragment.get("path") ?? "";
  getElement("role").value = fragment.get("role") ?? "";
  getElement("result").hidden = true;
  getElement("verify-error").textContent = "";
  getElement("session-name").textContent = session ? `AS${session.asn}, ${session.access}` : "";
  if (session && fragment.get("path")) {
    const query = new URLSearchParams({ path: fragment.get("path"), role: fragment.get("role") || "unspecified" });
    try {
      const result = JSON.parse(await fetchFromNetwork(session, `verify?${query}`));
      if (navigation === navigationCount) {
        showResult(result);
      }
    } catch (error) {
      if (navigation === navigationCount) {
        getElement("verify-error").textContent = error.message;
      }
    }
  }
  await refreshStatus();
}

function navigateTo(fields) {
  history.pushState(null, "", createFragment(fields));
  return showFragment();
}

getElement("sign-in-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  const credential = getElement("credential").value.trim();
  getElement("sign-in-error").textContent = "";
  try {
    const { asn, access } = JSON.parse(await fetchFromNetwork({ asn: getElement("network").value.trim(), credential }, "status"));
    sessionStorage.setItem("session", JSON.stringify({ asn, access, credential }));
    getElement("credential").value = "";
    await navigateTo({ as: asn, path: readFragment().get("path"), role: readFragment().get("role") });
  } catch (error) {
    getElement("sign-in-error").textContent = error.message;
  }
});

getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem("session");
  location.reload();
});

getElement("verify-form").addEventListener("submit", (event) => {
  event.preventDefault();
  navigateTo({ as: session.asn, path: getElement("path").value.trim(), role: getElement("role").value });
});

addEventListener("hashchange", showFragment);
showFragment();
setTimeout(pollStatus, REFRESH_MILLIS);
