// @ts-check
// The credential and the submitted routes are kept in sessionStorage only.

import { requestNetwork } from "./api.js";

const STORAGE_KEY = "session";
const SUBMISSIONS_KEY = "submissions";

/** The node refuses a text of this length, so it also refuses one that is truncated to it. */
const MAX_TEXT_LENGTH = 256 * 1024 + 1;

/** Well below the 5 MiB quota of sessionStorage. */
const MAX_SUBMISSIONS_LENGTH = 2_000_000;

/** Returns the number in a form such as 64500, AS64500 or 1.10, or NaN. @param {string} text */
export function parseAsn(text) {
  const match = /^(?:ASN?\s*)?(\d+)(?:\.(\d+))?$/i.exec(text.trim());
  return match === null ? NaN : match[2] === undefined ? Number(match[1]) : Number(match[1]) * 65536 + Number(match[2]);
}

/** Removes the label and the quotes with which a credential is printed or pasted. @param {string} text */
function parseCredential(text) {
  const credential = text.replace(/^\W*(?:credential\W*[:=]|(?:authorization:)?\s*bearer\s)/i, "").replace(/^\W+|\W+$/g, "");
  if (credential === "" && !/\p{L}/u.test(text.replace(/\w/g, ""))) {
    throw new Error("enter the credential");
  }
  if (!/^[!-~]{1,200}$/.test(credential)) {
    throw new Error("a credential is one word of ASCII letters, digits and underscores; paste only that word");
  }
  return credential;
}

/** @returns {Session | null} */
export function loadSession() {
  return JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "null");
}

export function clearSession() {
  sessionStorage.clear();
}

/** @returns {Submission[]} */
const loadSubmissions = () => JSON.parse(sessionStorage.getItem(SUBMISSIONS_KEY) ?? "[]");

/** @param {string | null} id */
export const loadSubmission = (id) => loadSubmissions().find((submission) => submission.id === id);

/** Stores the values of the verify form until the session ends, and returns their id. @param {string} text @param {string} role */
export function saveSubmission(text, role) {
  const id = crypto.getRandomValues(new Uint32Array(2)).join("-");
  const submissions = [...loadSubmissions(), { id, text: text.slice(0, MAX_TEXT_LENGTH), role }];
  while (JSON.stringify(submissions).length > MAX_SUBMISSIONS_LENGTH) {
    submissions.shift();
  }
  sessionStorage.setItem(SUBMISSIONS_KEY, JSON.stringify(submissions));
  return id;
}

/** Checks the credential with the node, and stores it. @param {string} networkText @param {string} credentialText */
export async function createSession(networkText, credentialText) {
  const asn = parseAsn(networkText);
  if (!(asn >= 1 && asn <= 0xffffffff)) {
    throw new Error(asn === 0 ? "AS0 is reserved and names no network" : "enter the network's AS number, such as AS64500");
  }
  const credential = parseCredential(credentialText);
  /** @type {NetworkStatus} */
  const { access } = await requestNetwork({ asn, credential }, "status");
  clearSession();
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ asn, access, credential }));
  return asn;
}
