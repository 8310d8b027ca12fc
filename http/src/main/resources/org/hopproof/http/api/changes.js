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

  /** @param {string} name the report's path, and the prefix of the ids of its three status lines */
  constructor(name) {
    this.name = name;
  }

  /** @param {"pending" | "notice" | "error"} line @param {string} text */
  setLine(line, text) {
    setText(getElement(`${this.name}-${line}`), text);
  }

  renderPendingChanges() {
    const lines = [...this.pendingChanges.values()].map(({ action, failure }) =>
      failure ? `${action} is not acknowledged, and may still take effect. ${failure}` : `${action} is pending…`,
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
    const report = await requestNetwork(session, this.name);
    if (revision !== this.revision) {
      return;
    }
    this.report = report;
    const effects = [];
    for (const change of this.pendingChanges.values()) {
      const effect = change.failure && change.describeEffect(report);
      if (effect) {
        effects.push(effect);
        this.pendingChanges.delete(change.key);
      }
    }
    if (effects.length > 0) {
      this.setLine("notice", effects.join(" "));
      this.renderPendingChanges();
    }
  }

  /** Returns whether the node acknowledged `change`. @param {Change<Report>} change @param {Promise<Report>} response */
  async trackChange(change, response) {
    this.pendingChanges.set(change.key, change);
    this.renderPendingChanges();
    this.setLine("notice", "");
    this.setLine("error", "");
    const [result] = await Promise.allSettled([response]);
    if (this.pendingChanges.get(change.key) !== change) {
      return false;
    }
    if (result.status === "fulfilled") {
      this.pendingChanges.delete(change.key);
      this.report = result.value;
      this.revision++;
      this.setLine("notice", change.describeEffect(result.value) ?? "");
    } else if (result.reason instanceof RequestError && result.reason.status >= 400 && result.reason.status < 500) {
      this.pendingChanges.delete(change.key);
      this.setLine("error", formatSentence(getMessage(result.reason)));
    } else {
      change.failure = formatSentence(getMessage(result.reason));
    }
    this.renderPendingChanges();
    return result.status === "fulfilled";
  }
}
