// A game's rounds, each a bar that magnifies the segment picked from the one above.

import { h } from "./dom.js";
import { plural } from "./words.js";

const QUESTIONS = {
  position: "Which token?",
  node: "Which operation?",
  step: "Which instruction?",
};
const KEY = { agreed: "both agree", picked: "the first disagreement", moot: "no longer matters" };

/** `ending` stands in for the bar once one step is left, and there is nothing more to cut. */
export function funnel(story, ending) {
  const rows = story.map((round, place) => {
    const above = story[place - 1];
    const isLast = !round.segments.length;
    return h(
      isLast ? "li.last" : "li",
      { "--place": place },
      above && beam(above),
      isLast ? lastCaption(round) : caption(round, above),
      isLast ? ending : bar(round),
    );
  });
  const key = Object.entries(KEY).map(([tone, text]) => h(`span.key.${tone}`, text));
  return [h("p.keys.legend", key), h("ol.funnel", rows)];
}

/** The picked segment is drawn wide enough for its name, as this many of the others. */
const pickWidth = (segments) => Math.max(1, segments.length / 9);

function beam({ pick, segments }) {
  const width = pickWidth(segments);
  const whole = segments.length - 1 + width;
  return h("div.beam", { "--from": pick / whole, "--to": (pick + width) / whole });
}

function caption(round, above) {
  const isNew = round.scale !== above?.scale;
  const within = { node: `position ${round.position}`, step: round.node }[round.scale];
  return [
    isNew && h("h3", QUESTIONS[round.scale], within && h("span", within)),
    h(
      "div.caption",
      h("b", round.is_cut ? round.role[0].toUpperCase() + round.role.slice(1) : "Challenged"),
      h("span", plural(round.end - round.start, round.scale)),
    ),
  ];
}

function lastCaption(round) {
  return h("div.caption", h("b", "The judge"), h("span", `runs ${round.span}`));
}

function bar({ segments, pick, span }) {
  const longestWord = (names) =>
    Math.max(...names.flatMap((name) => name.split(/[-–]/)).map((word) => word.length));
  const names = segments.map(shorten);
  const letters = longestWord(names);
  const cell = (name, place) => {
    const title = segments[place];
    if (place === pick) {
      return h(
        "span.picked",
        { title, "--width": pickWidth(segments), "--letters": longestWord([name]) },
        h("i", name),
      );
    }
    const tone = pick === null ? "open" : place < pick ? "agreed" : "moot";
    // A bar full of ranges is a wall of digits, so only single things are named.
    return h(`span.${tone}`, { title }, !name.includes("–") && h("i", name));
  };
  const label = `${span}, in ${segments.length} segments; picked: ${segments[pick] ?? "none"}`;
  return h("div.bar", { role: "img", "aria-label": label, "--letters": letters }, names.map(cell));
}

/** "steps 4 to 9" as "4–9", and "qkv at position 3, layer 1" as "qkv". */
function shorten(name) {
  return name.replace(/^(position|node|step)s? | at position.*/, "").replace(" to ", "–");
}
