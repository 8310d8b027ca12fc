// @ts-check

const REQUEST_TIMEOUT_SECONDS = 10;

/** A failed request. `status` is the HTTP status, or 0 without a response. */
export class RequestError extends Error {
  /** @param {string} message @param {number} status */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

/** @param {unknown} error */
export const getMessage = (error) => (error instanceof Error ? error.message : String(error));

/**
 * Sends by default a GET, or with `body` a POST, and returns the JSON response.
 *
 * @param {Session} session
 * @param {string} path
 * @param {string} [body]
 * @returns {Promise<any>}
 */
export async function requestHost(session, path, body, method = body === undefined ? "GET" : "POST") {
  let response;
  let content;
  try {
    response = await fetch(path, {
      method,
      headers: { Authorization: `Bearer ${session.credential}` },
      body,
      signal: AbortSignal.timeout(1000 * REQUEST_TIMEOUT_SECONDS),
    });
    content = await response.json();
  } catch (error) {
    const isTimeout = error instanceof DOMException && error.name === "TimeoutError";
    throw new RequestError(`the node ${isTimeout ? `has not responded for ${REQUEST_TIMEOUT_SECONDS} s` : "cannot be reached"}`, 0);
  }
  if (!response.ok) {
    throw new RequestError(content.error, response.status);
  }
  return content;
}

/**
 * Like requestHost, for a path of the session's network.
 *
 * @param {Session} session
 * @param {string} path
 * @param {string} [body]
 * @param {string} [method]
 */
export function requestNetwork(session, path, body, method) {
  return requestHost(session, `v1/networks/${session.asn}/${path}`, body, method);
}
