// How numbers, names and strangers' text are written, on every page.

import { h } from "./dom.js";

export const count = (number) => number.toLocaleString("en", { maximumFractionDigits: 1 });
export const brief = (number) => number.toLocaleString("en", { notation: "compact" });
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const pill = (tone, text = tone) => h(`span.pill.${tone}`, text);
export const hash = (hex) => h("code.hash", hex);

/** A span of time in its two largest units. */
export function span(ms) {
  const s = Math.ceil(ms / 1000);
  const parts = [
    [s / 86400, "d"],
    [(s / 3600) % 24, "h"],
    [(s / 60) % 60, "min"],
    [s % 60, "s"],
  ];
  const first = parts.findIndex(([amount]) => amount >= 1);
  const shown = parts
    .slice(first)
    .slice(0, 2)
    .filter(([amount]) => amount >= 1);
  return shown.map(([amount, unit]) => `${Math.floor(amount)} ${unit}`).join(" ") || "0 s";
}

/** A log time, as hours, minutes and seconds since the cluster began. */
export function clock(ms) {
  const [hours, rest] = [Math.floor(ms / 3_600_000), new Date(ms % 3_600_000)];
  return `${hours}:${rest.toISOString().slice(14, 21)}`;
}

const DATE = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium" });
const DATE_AND_ZONE = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "long" });

/** A time by the judge's wall clock, in the reader's zone. If that is not known, its log time. */
export function when(time, format = DATE) {
  if (!time) return h("span.aside", "in a gap");
  const title = `log time ${clock(time.log_ms)}`;
  const date = new Date(time.unix_ms ?? NaN);
  return h("time", { title }, isNaN(date) ? title : format.format(date));
}

export const exactly = (time) => when(time, DATE_AND_ZONE);

/** Credits, briefly if they are many. */
export function credits(amount) {
  return h("span", { title: count(amount) }, amount < 1e6 ? count(amount) : brief(amount));
}

export function answerLink({ id, number }) {
  return h("a", { href: `/answers/${id}` }, `#${count(number)}`);
}

/** Text with nothing left in it that is invisible or could reorder what is around it. */
export function harmless(text) {
  return text.replace(/[^\P{Cc}\n\t]|\p{Bidi_Control}/gu, "\ufffd");
}

/** Anyone can take any name, so the start of the key goes with it. */
export function party({ key, name }) {
  const label = name && h("bdi", harmless(name));
  const attributes = { href: `/parties/${key}`, title: key };
  return h("a.party", attributes, label, h("code", key.slice(0, name ? 6 : 10)));
}

/** A window that closed in silence shows nothing. Only a passed audit counts as a check. */
export const isUnchecked = ({ status, audit }) => status === "final" && audit?.status !== "passed";

/** A pending answer that is being disputed says so, and so does a final one that nobody checked. */
export function status(answer) {
  if (answer.is_contradicted) return pill("overturned", "final, refunded");
  if (isUnchecked(answer)) return pill("unchecked", "final, unchecked");
  if (answer.open_games) return pill("disputed", "in dispute");
  return answer.awaits_watchers ? pill("pending", "awaits watchers") : pill(answer.status);
}

/** For each status of an audit, its tone and its name. */
const AUDITS = {
  undrawn: ["pending", "ordered"],
  waiting: ["disputed", "needs an auditor"],
  owed: ["pending", "waiting"],
  challenged: ["disputed", "challenged"],
  passed: ["final", "passed"],
  failed: ["overturned", "failed"],
  unaudited: ["overturned", "lapsed"],
};

export function auditPill({ audit }, prefix = "") {
  if (!audit) return null;
  const [tone, name] = AUDITS[audit.status];
  return pill(tone, prefix + name);
}

/** Whose game it is. A standby plays under its server's name. */
export function role({ side, challenger }, { server }) {
  if (side === "challenger") return side;
  return challenger.key === server.key ? "standby" : "volunteer";
}

/** A game that a challenger has lost is not green: it does not show that the answer is right. */
export function outcome({ winner, by, is_excused, is_outcome_unknown }) {
  if (is_outcome_unknown) return pill("pending", "outcome pruned");
  if (is_excused) return pill("unchecked", "excused");
  if (!winner) return pill("disputed", "in play");
  if (by === "loss") return pill("unchecked", "void");
  const name = winner === "server" ? "defence" : winner;
  return pill(winner === "server" ? "unchecked" : "overturned", `${name} won by ${by}`);
}

/** The last moment for a move, and the log time that is left until then. */
export const deadline = (turn) => [when(turn.deadline), ` (in ${span(turn.left_ms)})`];

export const whoseTurn = ({ turn }) =>
  turn && [" ", party(turn.party), " must move by ", deadline(turn), "."];
