// @ts-check
// The URL fragment holds the network, the path and the role, and selects what the page shows.

import { RequestError, getMessage, requestHost, requestNetwork } from "./api.js";
import { loadBudget } from "./budget.js";
import { createParameters, formatSentence, getElement, getInput, setText } from "./dom.js";
import { findHealthAlerts, renderAlerts, renderHealth } from "./health.js";
import { refreshLeaks, renderLeakCounts, resetLeaks } from "./leaks.js";
import { clearSession, createSession, loadSession, parseAsn } from "./session.js";
import { refreshLookup, startLookup } from "./verify.js";

const REFRESH_MILLIS = 2000;

/** @type {Session | null} */
let session = null;

/** The text that was just submitted. The fragment holds only a plain path, since other text may have link tokens. */
let enteredText = "";

const readFragment = () => new URLSearchParams(location.hash.slice(1));

/** @param {Session} current */
async function refreshHealth(current) {
  try {
    const [host, network, renderBudget] = await Promise.all([
      requestHost(current, "status"),
      requestNetwork(current, "status"),
      loadBudget(current),
    ]);
    if (current === session) {
      getElement("dashboard").classList.remove("outdated");
      renderHealth(host, network);
      renderLeakCounts(network);
      renderAlerts([...findHealthAlerts(host, network), ...renderBudget()]);
    }
  } catch (error) {
    if (current === session && error instanceof RequestError && error.status === 401) {
      clearSession();
      showFragment();
      setText(getElement("sign-in-error"), "The credential is no longer valid. It may have been rotated; sign in with the new one.");
    } else if (current === session) {
      getElement("dashboard").classList.add("outdated");
      renderAlerts([{ level: "invalid", text: `${getMessage(error)}; this page shows what it reported last` }]);
    }
  }
}

async function pollNode() {
  if (session !== null && !document.hidden) {
    await Promise.all([refreshHealth(session), refreshLeaks(), refreshLookup()]);
  }
  setTimeout(pollNode, REFRESH_MILLIS);
}

/** Shows what the URL fragment names, or the sign-in form if this tab has no credential for its network. */
function showFragment() {
  const fragment = readFragment();
  const network = fragment.get("as");
  const stored = loadSession();
  const selected = network === null || parseAsn(network) === stored?.asn ? stored : null;
  if (selected?.credential !== session?.credential) {
    session = selected;
    resetLeaks(session);
    if (session !== null) {
      refreshHealth(session);
    }
  }
  getElement("sign-in-panel").hidden = session !== null;
  getElement("session").hidden = session === null;
  getElement("dashboard").hidden = session === null;
  setText(getElement("session-name"), session ? `AS${session.asn}, ${session.access}` : "");
  const path = fragment.get("path") ?? enteredText;
  const role = fragment.get("role") ?? "";
  enteredText = "";
  getInput("network").value = network ?? "";
  getInput("path").value = path;
  getInput("role").value = role;
  startLookup(session, path, role);
}

/** @param {Record<string, string | number | null | undefined>} fields */
function navigateTo(fields) {
  history.pushState(null, "", `#${createParameters(fields)}`);
  showFragment();
}

function submitPath() {
  enteredText = getInput("path").value.trim();
  const isPlainPath = /^[\d\s.,]+$/.test(enteredText.replace(/AS/gi, ""));
  const isEmpty = enteredText === "";
  navigateTo({ as: session?.asn, path: isPlainPath ? enteredText : null, role: getInput("role").value });
  if (isEmpty) {
    setText(getElement("verify-error"), "Enter an AS path, such as 64502 64501 64500.");
  }
}

getElement("sign-in-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  setText(getElement("sign-in-error"), "");
  setText(getElement("sign-in"), "Signing in…");
  try {
    const asn = await createSession(getInput("network").value, getInput("credential").value);
    getInput("credential").value = "";
    navigateTo({ as: asn, path: readFragment().get("path"), role: readFragment().get("role") });
  } catch (error) {
    setText(getElement("sign-in-error"), formatSentence(getMessage(error)));
  }
  setText(getElement("sign-in"), "Sign in");
});

getElement("sign-out").addEventListener("click", () => {
  clearSession();
  location.reload();
});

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

// A link to the path that is already shown changes no fragment.
getElement("leaks-panel").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLAnchorElement && target.hash === location.hash) {
    showFragment();
  }
});

addEventListener("hashchange", showFragment);
showFragment();
setTimeout(pollNode, REFRESH_MILLIS);
