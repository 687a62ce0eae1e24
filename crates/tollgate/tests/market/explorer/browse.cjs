// What a person does in the explorer, against the cluster in $CLUSTER_DIR. It leaves the receipt
// and the step proof that it saves there. With $SCREENSHOTS, it leaves a picture of each page in that directory.

const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const { CHEATER, CHROMIUM, CLUSTER_DIR, SCREENSHOTS } = process.env;
const { api_key, explorer, gateway, nodes } = require(`${CLUSTER_DIR}/cluster.json`);
const MARKUP = `</p><script>alert(1)</script><img src="//evil.test/x" onerror="alert(2)">&lt;`;
const RERUN = /ran the order again|The same words/;
const PATIENCE_MS = 120_000;

const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function ask(page, server, prompt) {
  const option = page.locator("option", { hasText: server });
  await page.getByLabel("Server").selectOption(await option.getAttribute("value"));
  await page.getByLabel("Prompt").fill(prompt);
  await page.getByLabel("Most tokens").fill("8");
  await page.getByRole("button", { name: "Buy the answer" }).click();
}

async function save(page, link, file) {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByText(link).click(),
  ]);
  await download.saveAs(`${CLUSTER_DIR}/${file}`);
}

/** Nothing that a stranger wrote has become an element, and the page fits a phone. */
async function inspect(page, name) {
  if (SCREENSHOTS)
    await page.screenshot({
      path: `${SCREENSHOTS}/${name}.png`,
      fullPage: true,
      animations: "disabled",
    });
  assert.equal(await page.locator("main :is(img, script)").count(), 0);
  const size = page.viewportSize();
  await page.setViewportSize({ width: 360, height: 640 });
  assert.ok(
    await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth),
    page.url(),
  );
  await page.setViewportSize(size);
}

async function aWrongKeyBuysNothing(page) {
  // The playground lists the servers once, so the mirror must have verified the cheater's new name.
  await page.goto(`${explorer}/parties`);
  await see(page, "tr", CHEATER);
  await see(page, "tr", "server-0");
  await page.goto(`${explorer}/playground#key=sk-wrong`);
  await ask(page, "server-0", "hello");
  await see(page, "[role=alert]", "API key is missing or wrong");
  assert.equal(page.url(), `${explorer}/playground`);
  await page.getByLabel("API key").fill(api_key);
}

async function anHonestAnswerIsPending(page) {
  await ask(page, "server-0", "hello");
  await see(page, ".banner", "can be challenged for another");
  await see(page, ".empty", "Nobody has challenged it");
  await see(page, "[role=status]", "The answer is pending");
  assert.equal(await page.evaluate(() => document.activeElement.name), "send");
}

async function aCheatIsOverturnedAtOneInstruction(page) {
  await ask(page, CHEATER, `${MARKUP}\u202e\u001b`);
  await see(page, ".banner", "Overturned: the judge ran one instruction");
  await save(page, "Save the receipt", "receipt.json");
  await see(page, ".note", RERUN);
  await inspect(page, "playground");

  await page.getByRole("link", { name: "Answer #1" }).click();
  await see(page, ".quote", `${MARKUP}\ufffd\ufffd`);
  await see(page, ".facts .party", CHEATER);
  await page.getByRole("button", { name: "Run it again" }).click();
  await see(page, ".card:has-text('The right output') .note", RERUN);
  await aStrangerSeesTheTextOnlyOnceItIsPublished(page.context(), page.url());
  await see(page, ".facts time", String(new Date().getFullYear()));
  await inspect(page, "answer");

  await page.getByRole("link", { name: "See the game" }).click();
  await see(page, "h1", /^Caught: [a-z-]+ at position \d+/);
  await see(page, ".instruction", /^0x[0-9a-f]+[a-z]+|halted/);
  await see(page, ".tokens", MARKUP);
  const [claim, result] = await page.locator(".roots .hash").allTextContents();
  assert.ok(claim.length === 32 && result.length === 32);
  await see(page, ".roots", `The ${claim === result ? "challenger" : "server"}'s claim`);
  const rounds = await page.locator(".tile", { hasText: "rounds" }).locator("strong").textContent();
  assert.equal(await page.locator(".bar .picked").count(), Number(rounds));
  await save(page, "Save the step proof", "proof.json");
  await page.locator("summary").first().click();
  await see(page, "details[open] .hash", /^[0-9a-f]{32}$/);
  assert.equal(await page.locator("details b.picked").count(), Number(rounds));
  await inspect(page, "game");
}

/** A new tab has no API key. */
async function aStrangerSeesTheTextOnlyOnceItIsPublished(context, url) {
  const buyer = await context.newPage();
  await buyer.goto(url);
  await see(buyer, "form", "Its text is private");
  assert.equal(await buyer.locator(".quote").count(), 0);
  await inspect(buyer, "private");
  await buyer.getByText("Save the answer's proof").click();
  await see(buyer, "form", "Its proof is private");
  await buyer.reload();
  await see(buyer, "form", "Its text is private");
  const signIn = async (key) => {
    await buyer.getByLabel("API key").fill(key);
    await buyer.getByRole("button", { name: "Sign in" }).click();
  };
  await signIn("sk-wrong");
  await see(buyer, "[role=alert]", "API key is missing or wrong");
  await signIn(api_key);
  await see(buyer, ".quote", MARKUP);
  await inspect(buyer, "signed-in");
  await save(buyer, "Save the answer's proof", "buyers-proof.json");
  await buyer.getByRole("button", { name: "Publish this answer" }).click();
  await see(buyer, "[role=alert]", "That cannot be undone");
  await buyer.getByRole("button", { name: "Keep it private" }).click();
  await buyer.getByRole("button", { name: "Publish this answer" }).click();
  assert.equal((await (await fetch(url.replace("/answers/", "/api/answers/"))).json()).is_public, false);
  await buyer.getByRole("button", { name: "Yes, publish it" }).click();
  await see(buyer, ".title .pill", "public");
  await buyer.close();

  const stranger = await context.newPage();
  await stranger.goto(url);
  await see(stranger, ".quote", MARKUP);
  await see(stranger, ".card:has-text('The right output') .note", RERUN);
  await save(stranger, "Save the answer's proof", "strangers-proof.json");
  await stranger.close();
}

async function search(page, text) {
  await page.getByLabel("Search").fill(text);
  await page.keyboard.press("Enter");
}

async function theRecordsShowIt(page) {
  await page.getByRole("link", { name: "Parties" }).click();
  await page.locator("tr", { hasText: CHEATER }).locator(".blot", { hasText: "1" }).waitFor();
  await inspect(page, "parties");
  await page.getByRole("link", { name: "Watchers" }).click();
  await page.getByRole("link", { name: "watcher-0" }).click();
  await see(page, "tr:has-text('challenger won by step')", CHEATER);
  await inspect(page, "watcher");

  await search(page, CHEATER.slice(0, 6).toUpperCase());
  await see(page, "h1", CHEATER);
  await see(page, "tr:has-text('overturned')", "#1");
  await inspect(page, "server");
  const key = page.url().split("/").at(-1);
  await search(page, "#1");
  await see(page, "h1", "Answer #1");
  await search(page, key.slice(0, 12));
  await see(page, "h1", CHEATER);
  await search(page, "#777");
  await see(page, "h1", "Nothing found");
  await page.goto(`${explorer}/answers/777`);
  await see(page, "h1", "No such answer");
}

/** On a page that was opened before any of it, and is never reloaded. */
async function theMarketKeepsUp(market) {
  await see(market, ".tile.overturned strong", /^1$/);
  await see(market, ".tile.pending strong", /^1$/);
  await see(market, "tr", CHEATER);
}

async function buy(more) {
  const headers = { authorization: `Bearer ${api_key}`, "content-type": "application/json" };
  const order = { model: "tiny", prompt: "hello", max_tokens: 2, provider: { only: ["server-0"] } };
  const body = JSON.stringify({ ...order, ...more });
  const response = await fetch(`${gateway}/completions`, { method: "POST", headers, body });
  assert.ok(response.ok);
  return response.json();
}

async function aLongListHasPages(page) {
  for (let number = 2; number <= 26; number++) await buy();
  await page.getByRole("link", { name: "Answers", exact: true }).click();
  await see(page, "tbody tr:first-child", "#26");
  await inspect(page, "answers");
  await page.getByRole("link", { name: "Next page" }).click();
  await see(page, "a", "First page");
  assert.deepEqual(await page.locator("td:first-child").allTextContents(), ["#1", "#0"]);
}

async function anOrderedAuditPasses(page) {
  const { id } = await buy({ audit: true });
  await page.goto(`${explorer}/answers/${id}`);
  await see(page, ".title .pill", "audit passed");
  await see(page, ".facts .party", "watcher-0");
  await inspect(page, "audited");
  await page.goto(`${explorer}/answers?list=audited`);
  await see(page, "tr:has-text('passed')", "#27");
}

/** No honest cluster has these, so they are added to the mirror's reply on its way. */
async function troublesAreToldAsText(context) {
  const page = await context.newPage();
  await page.route("**/api/mirror", async (route) => {
    const mirror = await (await route.fetch()).json();
    const gaps = [{ first_entry: 1, last_entry: 9, span_ms: 5000, ended_at: mirror.now }];
    const models = [{ ...mirror.models[0], name: MARKUP, seats: 0, waiting_audits: 2 }];
    await route.fulfill({
      json: { ...mirror, deviation: MARKUP, has_stopped: true, gaps, models },
    });
  });
  await page.goto(explorer);
  await see(page, "#trouble", `The mirror has stopped. ${MARKUP}`);
  await see(page, ".banner", `${MARKUP} has no auditor`);
  await page.getByRole("link", { name: "Mirror" }).click();
  await see(page, "tr", "1 to 9");
  await inspect(page, "troubles");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
}

async function theMirrorTellsWhatIsDown(market, page) {
  await inspect(market, "market");
  await page.getByRole("link", { name: "Mirror" }).click();
  await see(page, ".banner", "has found no deviation");
  const judges = nodes.filter((node) => node.role === "judge");
  judges.slice(0, 2).forEach((node) => process.kill(node.pid, "SIGKILL"));
  await market.locator(".replicas .silent").nth(1).waitFor();
  await market.locator(".replicas .signing").nth(2).waitFor();
  process.kill(judges[2].pid, "SIGKILL");
  await see(market, "#trouble", "The judge does not answer");
  process.kill(nodes.find((node) => node.role === "mirror").pid, "SIGKILL");
  await see(page, "#trouble", "The mirror has written nothing");
  await inspect(page, "mirror");
  await search(page, "1");
  await see(page, ".banner", "Overturned");
}

async function noStringCanBecomeMarkup(page) {
  const inject = page.evaluate((markup) => (document.body.innerHTML = markup), MARKUP);
  await assert.rejects(inject, /TrustedHTML/);
}

async function browse(browser) {
  const [context, faults] = [await browser.newContext(), []];
  context.setDefaultTimeout(PATIENCE_MS);
  context.on("dialog", (dialog) => faults.push(`a script ran: ${dialog.message()}`));
  context.on("weberror", (error) => faults.push(error.error().stack));
  context.on("request", (request) => {
    const hasKey = JSON.stringify([request.headers(), request.postData()]).includes(api_key);
    const isFine = new URL(request.url()).origin === explorer ? !hasKey : request.url().startsWith(gateway);
    if (!isFine) faults.push(request.url());
  });
  context.on(
    "console",
    (message) => /Content Security Policy/.test(message.text()) && faults.push(message.text()),
  );
  const [market, page] = [await context.newPage(), await context.newPage()];
  await market.goto(explorer);
  await see(market, ".empty", "Nobody has bought an answer yet");

  await aWrongKeyBuysNothing(page);
  await anHonestAnswerIsPending(page);
  await aCheatIsOverturnedAtOneInstruction(page);
  await theRecordsShowIt(page);
  await theMarketKeepsUp(market);
  await aLongListHasPages(page);
  await anOrderedAuditPasses(page);
  await troublesAreToldAsText(context);
  await theMirrorTellsWhatIsDown(market, page);
  assert.deepEqual(faults, []);
  await noStringCanBecomeMarkup(page);
}

(async () => {
  const browser = await chromium.launch({ executablePath: CHROMIUM });
  await browse(browser).finally(() => browser.close());
})();
