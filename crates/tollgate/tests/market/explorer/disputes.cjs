// One scene of a dispute, which the Rust test has set up: `node disputes.cjs SCENE FACTS_AS_JSON`.
// With $SCREENSHOTS, it leaves a picture of each page in that directory.

const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const { CHROMIUM, CLUSTER_DIR, SCREENSHOTS } = process.env;
const { api_key, explorer, nodes } = require(`${CLUSTER_DIR}/cluster.json`);

const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function picture(page, name) {
  const path = `${SCREENSHOTS}/${name}.png`;
  if (SCREENSHOTS) await page.screenshot({ path, fullPage: true, animations: "disabled" });
}

const SCENES = {
  async disputes(page, { server, ownTurn, challengersTurn }) {
    await page.goto(`${explorer}/parties/${server}`);
    const row = (id) => `.card:has-text('Open disputes') tr:has(a[href='/answers/${id}'])`;
    await see(page, row(ownTurn), /this server.*\d\d:\d\d:\d\d \(in \d+ min/);
    await see(page, row(challengersTurn), /challenger .*\d\d:\d\d:\d\d \(in \d+ min/);
    assert.equal(await page.locator(".card:has-text('Open disputes') tbody tr").count(), 2);
    await picture(page, "seller");
    await page.goto(`${explorer}/answers/${ownTurn}`);
    await see(page, ".banner", /In dispute now, in 1 game\. server-0\w+ must move by/);
  },

  async earnings(page, { server, ...sums }) {
    await page.goto(`${explorer}/parties/${server}`);
    for (const [name, sum] of Object.entries(sums)) {
      await see(page, `.tile:has-text('Credits ${name}') [title='${sum.toLocaleString("en")}']`);
    }
  },

  async volunteer(page, { id }) {
    await page.goto(`${explorer}/answers/${id}`);
    const row = page.locator("tr", { hasText: /watcher-0.*volunteer.*defence won by step/ });
    await row.waitFor();
    await picture(page, "defended");
    await row.getByRole("link", { name: "See the game" }).click();
    await see(page, ".eyebrow", /watcher-0\w+ volunteers to defend server-0/);
    await see(page, "h1", "Decided at one step: ");
    await see(page, ".banner", "The last challenger lost at a step");
    const movers = await page.locator(".caption b").allTextContents();
    assert.deepEqual(movers.slice(0, 3), ["Volunteer", "Challenger", "Volunteer"]);
    await see(page, ".unproven", "Its proof is private");
    assert.equal(await page.locator(".instruction").count(), 0);
    await picture(page, "private-step");
    await page.getByLabel("API key").fill(api_key);
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.getByRole("button", { name: "Show the instruction" }).click();
    await see(page, "h1", "Challenger refuted: ");
    const [claim, result] = await page.locator(".roots .hash").allTextContents();
    await see(page, ".roots", `The ${claim === result ? "volunteer" : "challenger"}'s claim`);
    const download = page.waitForEvent("download");
    await page.getByText("Save the step proof").click();
    await (await download).saveAs(`${CLUSTER_DIR}/proof.json`);
    await picture(page, "volunteer");
  },

  async "awaits the watchers"(page, { id }) {
    await page.goto(`${explorer}/answers/${id}`);
    await see(page, ".banner", /its window has closed, and it waits for .*the watchers/);
    await see(page, ".title .pill", "awaits watchers");
    assert.equal(await page.locator("main .final").count(), 0);
    await picture(page, "waiting");
  },

  async "false stream"(page) {
    await page.goto(`${explorer}/parties`);
    await see(page, "tr", "cheater-0");
    await page.goto(`${explorer}/playground#key=${api_key}`);
    await see(page, ".banner", "has no auditor");
    assert.doesNotMatch(await page.locator("main").textContent(), /runs every answer/);
    // By lot, the cheater also claims the false tokens that it sends. Only a watcher could tell that.
    // A purchase whose claim the judge refuses has no answer at all.
    let last = {};
    const nextEnded = (key) => {
      const purchase = JSON.parse(sessionStorage.getItem("tollgate-purchase"));
      return purchase?.isOver && purchase.idempotencyKey !== key && purchase;
    };
    for (let tries = 0; tries < 40 && last.failure?.code !== "overturned"; tries++) {
      await page.getByRole("button", { name: "Buy the answer" }).click();
      last = await (await page.waitForFunction(nextEnded, last.idempotencyKey)).jsonValue();
      console.log(last.failure?.message ?? "bought");
    }
    await see(page, "[role=alert]", "The answer has been overturned");
    await see(page, ".banner", /The user gets \d+ credits back/);
    await see(page, ".card:has-text('The right output') .note", "sent its buyer a false one");
    assert.doesNotMatch(await page.locator("main").textContent(), /claim was right/);
    await picture(page, "false-stream");
    await page.getByRole("link", { name: "Answer #" }).click();
    await see(page, ".card:has-text('The claimed output')", "sent its buyer other tokens than these");
    await picture(page, "contradicted");
  },

  async credits(page, { memo }) {
    await page.setViewportSize({ width: 320, height: 800 });
    await page.goto(`${explorer}/credits`);
    await see(page, ".tile:has-text('Redeemed') strong", /^12$/);
    await see(page, ".facts", /Least stake250,000 credits/);
    await see(page, ".card:has-text('Latest redemptions')", "2 in all; open now");
    assert.deepEqual(await page.locator(".memo").allTextContents(), ["second", memo]);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
    await picture(page, "credits");
  },

  async "huge prompt"(page) {
    await page.goto(`${explorer}/playground#key=${api_key}`);
    await page.locator("textarea").evaluate((box) => {
      box.hidden = true;
      box.value = "word ".repeat(1_500_000);
    });
    await page.getByRole("button", { name: "Buy the answer" }).click();
    await see(page, "main [role=alert]");
    await see(page, "button[aria-disabled=false]", "Buy the answer");
  },

  async fork(page) {
    await page.goto(`${explorer}/mirror`);
    await see(page, "#trouble", /The mirror has stopped\. Two different logs .* At fault: replicas/);
    await see(page, ".banner.overturned", "The pages end where the mirror stopped");
    await picture(page, "fork");
  },

  async restore(page) {
    await page.goto(`${explorer}/mirror`);
    await see(page, "#trouble", /The mirror has stopped\. .*restore/);
    assert.doesNotMatch(await page.locator("body").textContent(), /broken (its|the) rules|At fault/);
    await picture(page, "restore");
  },

  async "stopped clock"(page) {
    await page.goto(`${explorer}/mirror`);
    await page.locator(".replicas .signing").nth(4).waitFor();
    const absent = nodes.filter(({ role }) => ["cheater", "watcher"].includes(role));
    const send = (signal) => absent.forEach(({ pid }) => process.kill(pid, signal));
    send("SIGSTOP");
    try {
      await see(page, "#trouble", /clock has stood still .* servers and watchers have fallen silent/);
      await picture(page, "stopped-clock");
    } finally {
      send("SIGCONT");
    }
    await page.locator("#trouble").waitFor({ state: "hidden" });
  },

  async "no move"(page, { id }) {
    await page.goto(`${explorer}/answers/${id}`);
    await page.getByRole("link", { name: "See the game" }).click();
    await see(page, "h1", "No move yet");
    await see(page, ".empty", "Nobody has made a move");
    assert.doesNotMatch(await page.locator("main").textContent(), /Round 1| cuts /);
    await picture(page, "no-move");
  },

  async expiry(page, { id }) {
    await page.goto(`${explorer}/playground#key=${api_key}`);
    await page.goto(`${explorer}/answers/${id}`);
    await see(page, ".facts", /Text expire[sd].*\d\d:\d\d:\d\d/);
    await picture(page, "expiring");
    await see(page, ".facts", "Text expired");
    await page.reload();
    await see(page, ".empty", "Expired");
    assert.equal(await page.locator("main form").count(), 0);
    await picture(page, "expired");
  },

  async unchecked(page, { id }) {
    await page.goto(`${explorer}/answers/${id}`);
    await see(page, ".banner", "could not check that verdict");
    await page.getByRole("link", { name: "See the game" }).click();
    await see(page, ".unproven", "Its buyer can save it with");
    await picture(page, "withheld-step");
    await page.goto(`${explorer}/mirror`);
    await see(page, ".banner", "no deviation in what it could check");
    await see(page, ".card:has-text('could not check') a", "#0");
    await picture(page, "unchecked");
  },

  async "forced audit"(page, { id }) {
    await page.goto(`${explorer}/answers/${id}`);
    await see(page, ".facts", "the timeout of the challenger");
    await see(page, ".title .pill", "audit passed");
    await page.getByRole("link", { name: "See the game" }).click();
    await see(page, ".banner", "The challenger ran out of time");
    assert.equal(await page.locator("main .final").count(), 0);
  },
};

(async () => {
  const browser = await chromium.launch({ executablePath: CHROMIUM });
  const [scene, facts] = process.argv.slice(2);
  const [page, faults] = [await browser.newPage(), []];
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => faults.push(error.stack));
  await SCENES[scene](page, JSON.parse(facts)).finally(async () => {
    await browser.close();
    assert.deepEqual(faults, []);
  });
})();
