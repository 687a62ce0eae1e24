// Draws the page that the path names.

import { answerPage } from "./answer.js";
import { creditsPage } from "./credits.js";
import { notice } from "./dom.js";
import { gamePage } from "./game.js";
import { answersPage } from "./lists.js";
import { marketPage } from "./market.js";
import { mirrorPage, watchMirror } from "./mirror.js";
import { partiesPage } from "./parties.js";
import { partyPage } from "./party.js";
import { playgroundPage } from "./playground.js";
import { searchPage } from "./search.js";

const PAGES = [
  [/^\/$/, marketPage],
  [/^\/answers$/, answersPage],
  [/^\/answers\/([^/]+)$/, answerPage],
  [/^\/answers\/([^/]+)\/games\/([^/]+)$/, gamePage],
  [/^\/parties$/, partiesPage],
  [/^\/parties\/([^/]+)$/, partyPage],
  [/^\/credits$/, creditsPage],
  [/^\/mirror$/, mirrorPage],
  [/^\/playground$/, playgroundPage],
  [/^\/search$/, searchPage],
];

const main = document.querySelector("main");
const [path, page] = PAGES.find(([path]) => path.test(location.pathname)) ?? [];
if (page) page(main, ...location.pathname.match(path).slice(1));
else main.append(notice("Not found", "The explorer has no page at this address."));
watchMirror();

for (const link of document.querySelectorAll("nav a")) {
  if (link.pathname.split("/")[1] === location.pathname.split("/")[1]) link.ariaCurrent = "page";
}

document.querySelector("header form").addEventListener("submit", (event) => {
  event.preventDefault();
  location.href = `/search?${new URLSearchParams({ q: event.target.q.value.trim() })}`;
});
