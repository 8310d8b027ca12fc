// @ts-check

import { RequestError, getMessage, requestNetwork } from "./api.js";
import { formatSentence, getElement, setText } from "./dom.js";

/**
 * @template Report
 * @typedef {object} Change
 * @property {string} key names what is changed; a later change with the same key replaces this one
 * @property {string} action such as "Blocking AS64500"
 * @property {(report: Report) => string | null} describeEffect returns null unless `report` shows the change
 * @property {string} [failure] why the node has not acknowledged it
 * @property {boolean} [hasNoResponse] whether that is because the request or its response was lost
 * @property {boolean} [isMissing] whether the node has responded since, without the change
 */

/**
 * A report of the node, and the changes to it that are not known to be in effect.
 *
 * @template Report
 */
export class ChangeTracker {
  /** @type {Report | null} */
  report = null;

  /** @type {Map<string, Change<Report>>} */
  pendingChanges = new Map();

  /** Incremented when a poll in progress becomes obsolete. */
  revision = 0;

  /** Returns whether a report still agrees with the notice. @type {(report: Report) => boolean} */
  isNoticeCurrent = () => true;

  /** @param {string} name the report's path, and the prefix of the ids of its three status lines */
  constructor(name) {
    this.name = name;
  }

  /** @param {"pending" | "notice" | "error"} line @param {string} text */
  setLine(line, text) {
    setText(getElement(`${this.name}-${line}`), text);
  }

  /** Shows `text` until a poll returns a report that fails `isCurrent`. @param {string} text @param {(report: Report) => boolean} isCurrent */
  showNotice(text, isCurrent) {
    this.isNoticeCurrent = isCurrent;
    this.setLine("notice", text);
  }

  /** @param {Change<Report>[]} changes @param {Report} report */
  showEffects(changes, report) {
    const text = changes.map((change) => change.describeEffect(report) ?? "").join(" ");
    this.showNotice(text, (later) => changes.every((change) => change.describeEffect(later) !== null));
  }

  renderPendingChanges() {
    const lines = [...this.pendingChanges.values()].map(({ action, failure, isMissing }) =>
      isMissing ? `${action} has not taken effect yet, and may still take effect. Repeating it is safe.` : failure ? `${action} is not acknowledged, and may still take effect. ${failure}` : `${action} is pending…`,
    );
    this.setLine("pending", lines.join("\n"));
  }

  clearState() {
    this.report = null;
    this.revision++;
    this.pendingChanges.clear();
    this.renderPendingChanges();
    this.setLine("notice", "");
    this.setLine("error", "");
  }

  /** Updates `report`, unless the response may predate an acknowledged change. @param {Session} session */
  async pollReport(session) {
    const revision = this.revision;
    const unansweredChanges = [...this.pendingChanges.values()].filter((change) => change.hasNoResponse);
    // The page also works while the log is down, and its status shows that.
    const report = await requestNetwork(session, `${this.name}?allow_outdated=true`);
    if (revision !== this.revision) {
      return;
    }
    this.report = report;
    unansweredChanges.forEach((change) => (change.isMissing = true));
    const appliedChanges = [...this.pendingChanges.values()].filter((change) => change.failure && change.describeEffect(report));
    appliedChanges.forEach(({ key }) => this.pendingChanges.delete(key));
    if (appliedChanges.length > 0) {
      this.showEffects(appliedChanges, report);
    } else if (!this.isNoticeCurrent(report)) {
      this.setLine("notice", "");
    }
    this.renderPendingChanges();
  }

  /** @param {string} key */
  isInProgress(key) {
    return this.pendingChanges.has(key) && !this.pendingChanges.get(key)?.failure;
  }

  /** Returns whether the node acknowledged `change`. @param {Change<Report>} change @param {Promise<Report>} response */
  async trackChange(change, response) {
    const failedChanges = [...this.pendingChanges.values()].filter(({ failure }) => failure);
    this.pendingChanges.set(change.key, change);
    this.renderPendingChanges();
    this.setLine("notice", "");
    this.setLine("error", "");
    const [result] = await Promise.allSettled([response]);
    if (this.pendingChanges.get(change.key) !== change) {
      return false;
    }
    if (result.status === "fulfilled") {
      // The report shows what has become of the changes that failed earlier.
      [change, ...failedChanges.filter((failed) => this.pendingChanges.get(failed.key) === failed)].forEach(({ key }) => this.pendingChanges.delete(key));
      this.report = result.value;
      this.revision++;
      this.showEffects([change], result.value);
    } else if (result.reason instanceof RequestError && result.reason.status >= 400 && result.reason.status < 500) {
      this.pendingChanges.delete(change.key);
      this.setLine("error", formatSentence(getMessage(result.reason)));
    } else {
      change.failure = formatSentence(getMessage(result.reason));
      change.hasNoResponse = result.reason instanceof RequestError && result.reason.status === 0;
    }
    this.renderPendingChanges();
    return result.status === "fulfilled";
  }
}
