// @ts-check

import { RequestError, getMessage, requestHost, requestNetwork } from "./api.js";
import { refreshBudget, resetBudget } from "./budget.js";
import { formatSentence, getElement, getInput, setText } from "./dom.js";
import { refreshEnforcement, resetEnforcement, setEnforcementVisibility } from "./enforcement.js";
import { findHealthAlerts, findRouteVisibility, refreshUndecidedCount, renderAlerts, renderHealth, resetHealth } from "./health.js";
import { refreshLeaks, renderLeakStatus, resetLeaks, showLeaks } from "./leaks.js";
import { clearSession, createSession, loadSession, parseAsn } from "./session.js";
import { refreshLookup, resetLookup, showLookup } from "./verify.js";
import { clearView, readView, replaceView } from "./view.js";

const REFRESH_MILLIS = 2000;

/** @type {Session | null} */
let session = null;

/** @param {Session} current */
async function refreshHealth(current) {
  try {
    const [host, network] = await Promise.all([requestHost(current, "status"), requestNetwork(current, "status")]);
    if (current === session) {
      getElement("dashboard").classList.remove("outdated");
      renderHealth(host, network);
      const visibility = findRouteVisibility(host, network);
      renderLeakStatus(network, visibility);
      setEnforcementVisibility(visibility);
      renderAlerts("health", findHealthAlerts(host, network));
    }
  } catch (error) {
    if (current === session && error instanceof RequestError && error.status === 401) {
      clearSession();
      showFragment();
      setText(getElement("sign-in-error"), "The credential is no longer valid. It may have been rotated; sign in with the new one.");
    } else if (current === session) {
      getElement("dashboard").classList.add("outdated");
      renderAlerts("health", [{ level: "invalid", text: `${getMessage(error)}; this page shows what it reported last` }]);
    }
  }
}

/** Each part has its own loop, so that a request that waits for the log delays no other. @param {(current: Session) => Promise<void>} refresh */
async function pollNode(refresh) {
  if (session !== null && !document.hidden) {
    await refresh(session);
  }
  setTimeout(pollNode, REFRESH_MILLIS, refresh);
}

/** @param {Session | null} selected */
function switchSession(selected) {
  session = selected;
  [resetHealth, resetLookup, resetLeaks, resetEnforcement, resetBudget].forEach((reset) => reset(selected));
  if (selected !== null) {
    [refreshHealth, refreshEnforcement, refreshBudget, refreshUndecidedCount].forEach((refresh) => refresh(selected));
  }
}

/** Shows what the URL fragment names, or the sign-in form if this tab has no credential for its network. */
function showFragment() {
  const network = readView().as;
  const stored = loadSession();
  const selected = network === undefined || parseAsn(network) === stored?.asn ? stored : null;
  if (selected?.credential !== session?.credential) {
    switchSession(selected);
  }
  getElement("sign-in-panel").hidden = session !== null;
  getElement("session").hidden = session === null;
  getElement("dashboard").hidden = session === null;
  setText(getElement("session-name"), session ? `AS${session.asn}, ${session.access}` : "");
  getInput("network").value = network ?? "";
  showLeaks();
  showLookup(session);
}

getElement("sign-in-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  setText(getElement("sign-in-error"), "");
  setText(getElement("sign-in"), "Signing in…");
  try {
    const asn = await createSession(getInput("network").value, getInput("credential").value);
    getInput("credential").value = "";
    // The roles and the incident ids in another network's view do not apply to this one.
    if (parseAsn(readView().as ?? String(asn)) !== asn) {
      clearView();
    }
    replaceView({ as: asn });
    showFragment();
  } catch (error) {
    setText(getElement("sign-in-error"), formatSentence(getMessage(error)));
  }
  setText(getElement("sign-in"), "Sign in");
});

getElement("sign-out").addEventListener("click", () => {
  clearSession();
  clearView();
  showFragment();
});

// After the first click of a double-click, another row's button may be under the pointer.
addEventListener(
  "click",
  (event) => {
    if (event.detail > 1 && event.target instanceof Element && event.target.matches("button:not(.previous, .next)")) {
      event.preventDefault();
      event.stopPropagation();
    }
  },
  { capture: true },
);

addEventListener("popstate", showFragment);
showFragment();
[refreshHealth, refreshEnforcement, refreshBudget, refreshLeaks, refreshLookup, refreshUndecidedCount].forEach((refresh) => setTimeout(pollNode, REFRESH_MILLIS, refresh));
