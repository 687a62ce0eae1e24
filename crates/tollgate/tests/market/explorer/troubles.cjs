// What the explorer says when something is late, stopped or unchecked. The cluster in $CLUSTER_DIR has
// one server, no watcher and a short challenge window.

const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const { CHROMIUM, CLUSTER_DIR } = process.env;
const { api_key, explorer, gateway, nodes } = require(`${CLUSTER_DIR}/cluster.json`);

const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const gone = (page, selector) => page.locator(selector).waitFor({ state: "hidden" });

async function buy() {
  const headers = { authorization: `Bearer ${api_key}`, "content-type": "application/json" };
  const body = JSON.stringify({ model: "tiny", prompt: "hello", max_tokens: 2 });
  const response = await fetch(`${gateway}/completions`, { method: "POST", headers, body });
  assert.ok(response.ok);
  return response.json();
}

async function whilePaused(role, look) {
  const { pid } = nodes.find((node) => node.role === role);
  process.kill(pid, "SIGSTOP");
  return look().finally(() => process.kill(pid, "SIGCONT"));
}

/** Changes the explorer's replies at `path` on their way, until the page's routes are removed. */
async function alter(page, path, change) {
  await page.route(`**/api/${path}`, async (route) => {
    await route.fulfill({ json: change(await (await route.fetch()).json()) });
  });
}

const CASES = {
  async "the front page says what Tollgate is"(page) {
    await page.goto(explorer);
    await see(page, "p", "servers that nobody trusts");
  },

  async "a search waits for an answer that the mirror has yet to verify"(page) {
    await whilePaused("mirror", async () => {
      await page.goto(`${explorer}/search?q=${(await buy()).id}`);
      await see(page, "h1", "Nothing found");
    });
    await see(page, "h1", "Answer #0");
  },

  async "a final answer with no audit has a caution, and is not green"(page) {
    await page.goto(`${explorer}/answers/0`);
    await see(page, ".banner.disputed", "nobody is known to have checked it");
    await see(page, ".title .pill", "final, unchecked");
    assert.equal(await page.locator("main .final").count(), 0);
  },

  async "the focus stays on an answer while another arrives"(page) {
    await page.goto(`${explorer}/answers`);
    await page.getByRole("link", { name: "#0" }).focus();
    await buy();
    await see(page, "tbody tr:first-child", "#1");
    assert.equal(await page.evaluate(() => document.activeElement.textContent), "#0");
  },

  async "a paused mirror makes the replicas' state unknown"(page) {
    await page.goto(`${explorer}/mirror`);
    await page.locator(".replicas .signing").nth(4).waitFor();
    await whilePaused("mirror", async () => {
      await page.locator(".replicas .unknown").nth(4).waitFor();
      await see(page, ".tile:has-text('Behind')", "unknown");
      await see(page, "#trouble", "The mirror has written nothing");
    });
    await page.locator(".replicas .signing").nth(4).waitFor();
  },

  async "an explorer that never answers makes the page out of date"(page) {
    await page.goto(`${explorer}/mirror`);
    await page.locator(".replicas .signing").nth(4).waitFor();
    await page.route("**/api/mirror", () => {});
    await see(page, "#trouble", "this page may be out of date");
    await page.locator(".replicas .unknown").nth(4).waitFor();
  },

  async "the playground says when there is no server"(page) {
    await alter(page, "parties?list=servers", () => ({ rows: [] }));
    await page.goto(`${explorer}/playground`);
    await see(page, "h1", "No server");
    await page.unrouteAll({ behavior: "wait" });
    await see(page, "h1", "Playground");
    await gone(page, ".notice");
  },

  async "the playground says that the gateway is silent, and keeps its answer"(page) {
    await page.goto(`${explorer}/playground#key=${api_key}`);
    await page.getByLabel("Prompt").fill("kept");
    await page.getByLabel("Most tokens").fill("4");
    await whilePaused("gateway", async () => {
      await page.getByRole("button", { name: "Buy the answer" }).click();
      await see(page, "[role=status]", "The gateway has not answered");
    });
    await page.getByRole("link", { name: "Answer #2" }).click();
    await see(page, "h1", "Answer #2");
    await page.goto(`${explorer}/playground`);
    await see(page, "a", "Save the receipt");
    await see(page, "h2", "Answer #2");
    assert.equal(await page.getByLabel("Prompt").inputValue(), "kept");
  },

  async "a replica's deviation has a banner"(page) {
    await alter(page, "mirror", (mirror) => ({ ...mirror, deviation: "Replica 2 forked." }));
    await page.goto(`${explorer}/mirror`);
    await see(page, "#trouble", "A replica has broken the rules. Replica 2 forked.");
    await see(page, ".banner.overturned", "The mirror follows the other replicas");
  },

  async "a mirror that is catching up has a banner"(page) {
    await alter(page, "mirror", (mirror) => {
      const ahead = { entry: mirror.verified + 9000, age_ms: mirror.age_ms };
      return { ...mirror, signatures: mirror.signatures.map(() => ahead) };
    });
    await page.goto(explorer);
    await see(page, "#trouble", "The mirror is catching up, with 9,000 entries to go");
  },

  async "an answer that was contradicted once final is not green, though its audit passed"(page) {
    const audit = { status: "passed", price: 1 };
    await alter(page, "answers/0?*", (answer) => ({ ...answer, audit, is_contradicted: true }));
    await page.goto(`${explorer}/answers/0`);
    await see(page, ".banner.overturned", "the server signed other tokens than it claimed");
    await see(page, ".title .pill.overturned", "final, refunded");
  },

  async "an answer whose games were pruned in a gap has a banner"(page) {
    await alter(page, "answers/0?*", (answer) => ({ ...answer, has_gap: true, was_pruned: true }));
    await page.goto(`${explorer}/answers/0`);
    await see(page, ".banner", "were pruned before the mirror could copy them");
    await see(page, ".empty", "None is known");
  },
};

async function browse(browser) {
  const context = await browser.newContext();
  const faults = [];
  context.setDefaultTimeout(120_000);
  context.on("weberror", (error) => faults.push(error.error().stack));
  for (const [name, run] of Object.entries(CASES)) {
    console.log(name);
    const page = await context.newPage();
    await run(page);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
  }
  assert.deepEqual(faults, []);
}

(async () => {
  const browser = await chromium.launch({ executablePath: CHROMIUM });
  await browse(browser).finally(() => browser.close());
})();
