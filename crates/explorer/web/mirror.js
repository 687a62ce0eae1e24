// The mirror that the pages are drawn from: how far it has verified, and what it is missing.

import { card, facts, h, show, table, tile } from "./dom.js";
import { follow, report } from "./live.js";
import { clock, count, exactly, harmless, hash, plural, span, when } from "./words.js";

/** Replicas sign, and a mirror writes, every second. */
const STALE_MS = 5000;
/** While the log stands still, a mirror hears a replica only when it asks again, every 5 to 7 s. */
const SILENT_MS = 12_000;
const QUORUM = 3;
/** A few seconds of a busy log. */
const LAG_ENTRIES = 5000;

const listeners = [];
/** Has `draw` called with the mirror's state, each time that it is read. */
export const onMirror = (draw) => listeners.push(draw);

/** On every page, says so if what is shown is out of date or the judge has broken its rules. */
export function watchMirror() {
  let latest;
  const draw = (mirror) => {
    latest = { ...mirror, is_stale: mirror.age_ms > STALE_MS };
    report("state", trouble(latest));
    listeners.forEach((draw) => draw(latest));
  };
  const failed = () => latest && listeners.forEach((draw) => draw({ ...latest, is_stale: true }));
  follow("mirror", 1000, draw, null, failed);
}

/** As of the mirror's last write, so that a mirror which has stopped blames no replica. */
const isSigning = (signature, { age_ms }) =>
  signature !== null && signature.age_ms - age_ms < SILENT_MS;

const hasQuorum = (mirror) =>
  mirror.signatures.filter((it) => isSigning(it, mirror)).length >= QUORUM;

function behind({ signatures, verified }) {
  const signed = signatures.map((it) => it?.entry ?? 0).sort((a, b) => b - a);
  return Math.max(0, signed[QUORUM - 1] - verified);
}

function trouble(mirror) {
  if (mirror.has_stopped) {
    return `The judge has broken its rules, and the mirror has stopped. ${harmless(mirror.deviation)}`;
  }
  if (mirror.is_stale) {
    return `The mirror has written nothing for ${span(mirror.age_ms)}. These pages may be out of date.`;
  }
  if (!hasQuorum(mirror)) {
    return "The judge does not answer the mirror. If it is down, every deadline waits for it.";
  }
  const entries = behind(mirror);
  if (entries > LAG_ENTRIES)
    return `The mirror is catching up, with ${count(entries)} entries to go.`;
  return (
    mirror.deviation !== null && `A replica has broken the rules. ${harmless(mirror.deviation)}`
  );
}

export function mirrorPage(main) {
  document.title = "Mirror · Tollgate";
  onMirror((mirror) =>
    show(
      main,
      h("div", h("div.title", h("h1", "Mirror")), h("p.aside", LEAD)),
      verdict(mirror),
      h(
        "div.tiles",
        tile("Verified", count(mirror.verified), "entries of the log"),
        tile(
          "Behind",
          mirror.is_stale ? "unknown" : count(behind(mirror)),
          "entries that three have signed",
        ),
        tile("Gaps", count(mirror.gaps.length), "where it took a snapshot"),
        tile("To copy", count(mirror.uncopied), "answers from a snapshot"),
      ),
      replicas(mirror),
      models(mirror),
      gaps(mirror),
      card("Cluster", null, cluster(mirror)),
    ),
  );
}

const LEAD = `A mirror checks the judge, by running the rules itself on the log that the replicas have signed.
These pages show the history that it has kept.`;

function verdict({ deviation, has_stopped }) {
  if (deviation === null) return h("p.banner.final", "The mirror has found no deviation.");
  const evidence = [
    has_stopped
      ? "The pages end where the mirror stopped."
      : "The mirror follows the other replicas.",
    " The evidence is in its data directory, and ",
    h("code", "tollgate verify"),
    " checks it offline.",
  ];
  return h("p.banner.overturned", `Deviation: ${harmless(deviation)}`, h("br"), evidence);
}

export function replicas(mirror) {
  const { signatures, now } = mirror;
  const replica = (signature, id) => {
    const known = isSigning(signature, mirror) ? "signing" : "silent";
    const standing = mirror.is_stale ? "unknown" : known;
    const title = signature ? `has signed entry ${count(signature.entry)}` : "has signed nothing";
    const word = standing === "signing" && !hasQuorum(mirror) ? "waiting" : standing;
    return h(`li.${standing}`, { title }, h("b", `Replica ${id}`), h("span", word));
  };
  return card("Judge", ["verified to ", when(now)], h("ul.replicas", signatures.map(replica)));
}

function models({ models }) {
  const seats = ({ seats }) => (seats ? count(seats) : h("b.blot", "none"));
  const listed = table(models, "No model is registered.", [
    ["Model", (model) => harmless(model.name)],
    ["Root", (model) => h("code", model.root.slice(0, 16)), ".minor"],
    ["Auditors", seats, ".number"],
    ["Audits that need one", (model) => count(model.waiting_audits), ".number"],
    ["Reports behind by", (it) => it.seats > 0 && span(it.unreported_ms), ".number.minor"],
  ]);
  return card("Models", null, listed);
}

function gaps({ gaps }) {
  const listed = table(gaps, "None. The mirror has seen the whole log.", [
    ["Entries", (gap) => `${count(gap.first_entry)} to ${count(gap.last_entry)}`],
    ["Log time", (gap) => span(gap.span_ms), ".number"],
    ["Ended", (gap) => when(gap.ended_at), ".number.minor"],
  ]);
  const note = `Across a gap the mirror relies on a snapshot that three replicas signed. That has every answer
    and verdict. It has no times of moves, no dissections of settled answers, and no tokens or games that were pruned.`;
  return card("Gaps", null, listed, gaps.length > 0 && h("p.aside.note", note));
}

function cluster({ cluster, now }) {
  return facts([
    ["Id", hash(cluster)],
    ["Its clock", exactly(now)],
    ["Log time", clock(now.log_ms)],
  ]);
}

/** A warning for each model that nobody audits. */
export function unstaffed({ models }) {
  const warning = ({ name, waiting_audits }) =>
    h(
      "p.banner.disputed",
      `The model ${harmless(name)} has no auditor. Its answers are checked only if a watcher chooses to.`,
      waiting_audits > 0 &&
        ` There ${waiting_audits === 1 ? "is" : "are"} ${plural(waiting_audits, "audit")} waiting.`,
    );
  return models.filter((model) => !model.seats).map(warning);
}
