// The market: its totals, its recent past, the replicas and the latest answers.

import { chart } from "./chart.js";
import { card, choices, h, show, table, tile } from "./dom.js";
import { COLUMNS } from "./lists.js";
import { follow } from "./live.js";
import { onMirror, replicas, unstaffed } from "./mirror.js";
import { count, span } from "./words.js";

const MINUTE_S = 60;
const SPANS_S = [MINUTE_S, 3600, 86_400, 30 * 86_400];
/** Rates are over this many samples. */
const SMOOTHING = 2;
const LISTED = 8;
const LEAD = `Tollgate is a market for model answers from servers that nobody trusts. Any watcher can run
an answer again, and prove a wrong one wrong to the judge. Its buyer is then refunded, and its server loses a stake.`;

export function marketPage(main) {
  document.title = "Market · Tollgate";
  const asked = Number(new URLSearchParams(location.search).get("span"));
  const spanS = SPANS_S.includes(asked) ? asked : SPANS_S[0];
  const [warnings, totals, judge] = [h("div.stack"), h("div.stack"), h("div.stack")];
  const past = h("div");
  const spans = choices(SPANS_S.map((s) => [span(s * 1000), `?span=${s}`, s === spanS]));
  const { answer, server, tokens, status, games } = COLUMNS;
  const first = h("a", { href: "/playground" }, "Buy the first.");
  const noAnswers = () => ["Nobody has bought an answer yet. ", first.cloneNode(true)];
  const noCheats = () => "No answer has been overturned.";
  main.append(
    h("div", h("div.title", h("h1", "Market"), spans), h("p.aside", LEAD)),
    warnings,
    totals,
    past,
    judge,
    h(
      "div.columns",
      latest("all", "Latest answers", noAnswers, [answer, server, tokens, status]),
      latest("overturned", "Latest overturned", noCheats, [answer, server, tokens, games]),
    ),
  );
  for (const followedS of new Set([MINUTE_S, spanS])) {
    follow(`market?span_s=${followedS}`, 500, (market) => {
      const samples = samplesOf(market);
      if (followedS === MINUTE_S) show(totals, tiles(market, samples));
      if (followedS === spanS) show(past, charts(samples, spanS * 1000));
    });
  }
  onMirror((mirror) => {
    show(warnings, unstaffed(mirror));
    show(judge, replicas(mirror));
  });
}

function samplesOf(market) {
  const named = (values) =>
    Object.fromEntries(market.sample_fields.map((name, n) => [name, values[n]]));
  return market.samples.map(named);
}

function tiles(market, lastMinute) {
  const pending = market.claimed - market.final - market.overturned;
  const pace = (market.claimed - (lastMinute[0] ?? market).claimed) / MINUTE_S;
  const unaudited = market.unaudited > 0 && `; ${count(market.unaudited)} lapsed`;
  return h(
    "div.tiles",
    tile("Answers a second", count(pace), `over the last minute; ${count(market.claimed)} in all`),
    tile("Pending", count(pending), `each for ${span(market.challenge_window_ms)}`, "pending"),
    tile("Final", count(market.final), "servers paid", "final"),
    tile("Overturned", count(market.overturned), "users refunded", "overturned"),
    tile("Open games", count(market.open_games), `${count(market.games)} in all`, "disputed"),
    tile("Audits passed", count(market.audits_passed), [`of ${count(market.audits)}`, unaudited]),
  );
}

function charts(samples, spanMs) {
  const rate = (field, tone) => ({ name: field, tone, points: rates(samples, field, SMOOTHING) });
  const answers = [
    rate("claimed", "pending"),
    rate("final", "final"),
    rate("overturned", "overturned"),
  ];
  const points = samples.map((sample) => [sample.age_ms, sample.open_games]);
  return h(
    "div.columns",
    card("Answers a second", null, chart(answers, spanMs)),
    card("Open games", null, chart([{ name: "in play", tone: "disputed", points }], spanMs)),
  );
}

function rates(samples, field, width) {
  return samples.slice(1).map((sample, place) => {
    const before = samples[Math.max(0, place + 1 - width)];
    const elapsedMs = Math.max(1, before.age_ms - sample.age_ms);
    return [sample.age_ms, (1000 * (sample[field] - before[field])) / elapsedMs];
  });
}

function latest(list, title, whenEmpty, columns) {
  const box = h("div");
  follow(`answers?list=${list}`, 1000, ({ rows }) =>
    show(box, table(rows.slice(0, LISTED), whenEmpty(), columns)),
  );
  return card(title, h("a.more", { href: `/answers?list=${list}` }, "All"), box);
}
