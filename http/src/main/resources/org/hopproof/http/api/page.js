// @ts-check

import { RequestError, getMessage, requestHost, requestNetwork } from "./api.js";
import { loadBudget } from "./budget.js";
import { formatSentence, getElement, getInput, setText } from "./dom.js";
import { loadEnforcement } from "./enforcement.js";
import { findHealthAlerts, renderAlerts, renderHealth } from "./health.js";
import { refreshLeaks, renderLeakCounts, showLeaks } from "./leaks.js";
import { clearSession, createSession, loadSession, parseAsn } from "./session.js";
import { refreshLookup, showLookup } from "./verify.js";
import { readView, replaceView } from "./view.js";

const REFRESH_MILLIS = 2000;

/** @type {Session | null} */
let session = null;

/** @param {Session} current */
async function refreshHealth(current) {
  try {
    const [host, network, renderBudget, renderEnforcement] = await Promise.all([
      requestHost(current, "status"),
      requestNetwork(current, "status"),
      loadBudget(current),
      loadEnforcement(current),
    ]);
    if (current === session) {
      getElement("dashboard").classList.remove("outdated");
      renderHealth(host, network);
      renderLeakCounts(network);
      renderEnforcement();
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
  const network = readView().as;
  const stored = loadSession();
  const selected = network === undefined || parseAsn(network) === stored?.asn ? stored : null;
  if (selected?.credential !== session?.credential) {
    session = selected;
    if (session !== null) {
      refreshHealth(session);
    }
  }
  getElement("sign-in-panel").hidden = session !== null;
  getElement("session").hidden = session === null;
  getElement("dashboard").hidden = session === null;
  setText(getElement("session-name"), session ? `AS${session.asn}, ${session.access}` : "");
  getInput("network").value = network ?? "";
  showLeaks(session);
  showLookup(session);
}

getElement("sign-in-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  setText(getElement("sign-in-error"), "");
  setText(getElement("sign-in"), "Signing in…");
  try {
    const asn = await createSession(getInput("network").value, getInput("credential").value);
    getInput("credential").value = "";
    replaceView({ as: asn });
    showFragment();
  } catch (error) {
    setText(getElement("sign-in-error"), formatSentence(getMessage(error)));
  }
  setText(getElement("sign-in"), "Sign in");
});

getElement("sign-out").addEventListener("click", () => {
  clearSession();
  location.reload();
});

addEventListener("popstate", showFragment);
showFragment();
setTimeout(pollNode, REFRESH_MILLIS);
