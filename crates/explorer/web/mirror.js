// The mirror that the pages are drawn from: how far it has verified, and what it is missing.

import { card, facts, h, show, table, tile } from "./dom.js";
import { follow, report } from "./live.js";
import { answerLink, clock, count, exactly, harmless, hash, plural, span, when } from "./words.js";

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

/** On every page, says so if what is shown is out of date, or the mirror has found something. */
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
    return `The mirror has stopped. ${harmless(mirror.deviation)}`;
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
  const reports = [
    mirror.deviation !== null && `The mirror has found a deviation. ${harmless(mirror.deviation)}`,
    mirror.clock_stop && clockStop(mirror.clock_stop),
  ];
  return reports.filter(Boolean).join(" ");
}

/** By the name that the leader gives each cause of a pause. */
const PAUSE_CAUSES = {
  no_quorum_probe: "its leader cannot reach enough of the other replicas",
  port_unreachable: "parties may be unable to connect to its leader",
  port_crowded: "parties are waiting to connect to its leader",
  parties_absent: "most servers and watchers have fallen silent",
  buyers_unread: "its leader has yet to read buyers' requests",
  follower_lag: "some replicas are behind with parties' moves",
  slow_commits: "its replicas are slow to store entries",
  queued_moves: "moves are waiting to enter its log",
  grace: "it is giving parties time to reconnect",
};

function clockStop({ span_ms, cause }) {
  const why = Object.hasOwn(PAUSE_CAUSES, cause) ? `, because ${PAUSE_CAUSES[cause]}` : "";
  return `The judge's clock has stood still for at least ${span(span_ms)}${why}. Every deadline and
    countdown waits for it, and what is bought meanwhile may show here only once it runs.`;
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
      mirror.unchecked_verdicts > 0 && unchecked(mirror),
      replicas(mirror),
      models(mirror),
      gaps(mirror),
      card("Cluster", null, cluster(mirror)),
    ),
  );
}

const LEAD = `A mirror checks the judge, by running the rules itself on the log that the replicas have signed.
These pages show the history that it has kept.`;

function verdict({ deviation, has_stopped, unchecked_verdicts }) {
  if (deviation === null) {
    const scope = unchecked_verdicts > 0 ? " in what it could check" : "";
    return h("p.banner.final", `The mirror has found no deviation${scope}.`);
  }
  const evidence = [
    has_stopped
      ? "The pages end where the mirror stopped."
      : "The mirror follows the other replicas.",
    " Any evidence that it names is in its data directory, and ",
    h("code", "tollgate verify"),
    " checks that offline.",
  ];
  return h("p.banner.overturned", harmless(deviation), h("br"), evidence);
}

function unchecked({ unchecked_verdicts, unchecked_answers }) {
  const note = `The step proofs and contradictions of a private market go only to admitted readers, and this
    mirror was not one. For these verdicts it has the replicas' word for what the evidence shows.`;
  const link = (number) => [" ", answerLink({ id: number, number })];
  const latest = h("p", "The latest are on these answers:", [...new Set(unchecked_answers)].map(link));
  const total = plural(unchecked_verdicts, "verdict");
  return card("Verdicts that it could not check", total, latest, h("p.aside.note", note));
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
