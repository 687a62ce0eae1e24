// What a search has found. A single match is opened at once.

import { card, h, notice, show, table } from "./dom.js";
import { COLUMNS } from "./lists.js";
import { follow } from "./live.js";
import { hash, party } from "./words.js";

const HELP = `Search by an answer's number, by an id or a key, or by a server's name.
The start of one is enough: four digits of an id or a key. A new answer takes a second or two to show.`;

export function searchPage(main) {
  document.title = "Search · Tollgate";
  const q = new URLSearchParams(location.search).get("q") ?? "";
  document.querySelector("header input").value = q;
  // An id may be pasted with its quotes, or in the address of its page.
  const id = q.match(/\b[0-9a-f]{64}\b/i)?.[0];
  follow(`search?${new URLSearchParams({ q: id ?? q })}`, 1000, ({ answers, parties }) => {
    const paths = [
      ...answers.map(({ id }) => `/answers/${id}`),
      ...parties.map(({ key }) => `/parties/${key}`),
    ];
    if (paths.length === 1) location.replace(paths[0]);
    else show(main, paths.length ? results(answers, parties) : notice("Nothing found", HELP));
    // The mirror shows a new answer a second or two late.
    return paths.length > 0;
  });
}

function results(answers, parties) {
  const columns = [
    ["Party", party],
    ["Key", ({ key }) => hash(key), ".minor"],
  ];
  return [
    h("div.title", h("h1", "Search"), h("span.aside", "The first ten matches of each kind")),
    parties.length > 0 && card("Parties", null, table(parties, "", columns)),
    answers.length > 0 && card("Answers", null, table(answers, "", Object.values(COLUMNS))),
  ];
}
