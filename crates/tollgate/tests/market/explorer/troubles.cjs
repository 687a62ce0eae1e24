// What the explorer says when something is late, stopped or unchecked. The cluster in $CLUSTER_DIR has
// one server, no watcher and a short challenge window.

const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const { CHROMIUM, CLUSTER_DIR } = process.env;
const { api_key, explorer, gateway, nodes } = require(`${CLUSTER_DIR}/cluster.json`);

const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const gone = (page, selector) => page.locator(selector).waitFor({ state: "hidden" });

async function call(path, body) {
  const headers = { authorization: `Bearer ${api_key}`, "content-type": "application/json" };
  const options = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) };
  const response = await fetch(`${gateway}/${path}`, options);
  assert.ok(response.ok);
  return response.json();
}

const buy = (more) => call("completions", { model: "tiny", prompt: "hello", max_tokens: 2, ...more });
const bought = async () => (await call("answers")).data.map(({ id }) => id);

async function whilePaused(role, look, count = 1) {
  const paused = nodes.filter((node) => node.role === role).slice(0, count);
  const send = (signal) => paused.forEach(({ pid }) => process.kill(pid, signal));
  send("SIGSTOP");
  return look().finally(() => send("SIGCONT"));
}

async function buyInPlayground(page, key = api_key) {
  await page.goto(`${explorer}/playground`);
  await page.getByLabel("API key").fill(key);
  await page.getByRole("button", { name: "Buy the answer" }).click();
}

/** The playground has the receipt of the one answer that has been bought since those `before`. */
async function seeOnePurchase(page, before) {
  await see(page, "a", "Save the receipt");
  const [latest, ...earlier] = await bought();
  assert.deepEqual(earlier, before);
  await see(page, `h2 a[href='/answers/${latest}']`);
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
    await see(page, "#trouble", "The mirror has found a deviation. Replica 2 forked.");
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

  async "an answer in a gap says what it lacks"(page) {
    for (const [is_uncopied, lack] of [
      [true, "still copying it from a snapshot"],
      [false, "The times of its moves are missing"],
    ]) {
      await alter(page, "answers/0?*", (answer) => ({ ...answer, has_gap: true, is_uncopied }));
      await page.goto(`${explorer}/answers/0`);
      await see(page, ".banner", lack);
    }
  },

  async "a completion's id is said to cover one choice, and leads to the others"(page) {
    const { id, choices } = await buy({ n: 3 });
    await page.goto(`${explorer}/search?q=${id}`);
    await page.locator("p", { hasText: "This page covers one choice" }).getByRole("link").click();
    for (const choice of choices) await see(page, `tr a[href='/answers/${choice.id}']`);
  },

  async "the playground takes up a purchase after a reload, and pays once"(page) {
    const before = await bought();
    const isPaid = new Promise((resolve) => {
      page.route("**/chat/completions", (route) => route.fetch().then(resolve), { times: 1 });
    });
    await buyInPlayground(page);
    await isPaid;
    await page.reload();
    await seeOnePurchase(page, before);
  },

  async "the playground links to an answer whose stream broke, and can fetch the rest"(page) {
    const before = await bought();
    await page.addInitScript(() => {
      const whole = window.fetch;
      window.fetch = async (url, options) => {
        if (!url.endsWith("/chat/completions")) return whole(url, options);
        window.fetch = whole;
        const [, id] = (await (await whole(url, options)).text()).match(/"id":"(\w+)"/);
        const events = [`data: ${JSON.stringify({ id, choices: [] })}\n\n`];
        const pull = async (stream) => {
          if (events.length) return stream.enqueue(new TextEncoder().encode(events.pop()));
          while (!document.querySelector(".quote")) await new Promise(requestAnimationFrame);
          throw new TypeError("network error");
        };
        return new Response(new ReadableStream({ pull }));
      };
    });
    await buyInPlayground(page);
    await see(page, "[role=alert]", "may be charged");
    await see(page, "h2 a", "Answer #");
    await page.getByRole("button", { name: "Try again" }).click();
    await seeOnePurchase(page, before);
  },

  async "an open page of a settled answer shows its text once that is published"(page) {
    const { id } = await buy();
    await page.goto(`${explorer}/answers/${id}`);
    await see(page, ".title .pill", "final");
    await see(page, "form", "Its text is private");
    await call(`answers/${id}/publish`, {});
    await see(page, ".quote", "hello");
    await gone(page, "main form");
    await see(page, ".title .pill", "public");
  },

  async "a search finds an id in quotes, and in its page's address"(page) {
    const { id } = await buy();
    for (const q of [`"${id}"`, `${explorer}/answers/${id}`]) {
      await page.goto(`${explorer}/search?${new URLSearchParams({ q })}`);
      await page.waitForURL(`**/answers/${id}`);
    }
  },

  async "a link with a key signs in an open tab, whose answer's page then says that the gateway is silent"(page) {
    const { id } = await buy();
    await page.goto(`${explorer}/playground`);
    await see(page, "h1", "Playground");
    await page.goto(`${explorer}/playground#key=${api_key}`);
    await page.waitForFunction((key) => document.querySelector("[name=key]")?.value === key, api_key);
    await whilePaused("gateway", async () => {
      await page.goto(`${explorer}/answers/${id}`);
      await see(page, "[role=status]", "The gateway has not answered");
    });
    await see(page, ".quote", "hello");
  },

  async "a key in curly quotes is called wrong"(page) {
    await buyInPlayground(page, `“${api_key}”`);
    await see(page, "[role=alert]", "The API key is wrong");
  },

  async "a page past the end of a list does not call the list empty"(page) {
    await page.goto(`${explorer}/answers?before=0`);
    await see(page, ".empty", "past the end of the list");
  },

  async "the list of lapsed audits is not named as if it had every answer with no audit"(page) {
    await page.goto(`${explorer}/answers?list=unaudited`);
    await see(page, ".empty", "No audit has lapsed");
    await see(page, "main [aria-current=true]", "Audit lapsed");
  },

  async "the rate of answers is that of the last minute, whatever the charts span"(page) {
    const only = (...samples) => (market) => ({ ...market, claimed: 900, samples });
    await alter(page, "market?span_s=60", only([60_000, 780, 0, 0, 0], [0, 900, 0, 0, 0]));
    await alter(page, "market?span_s=3600", only([3_600_000, 0, 0, 0, 0], [0, 900, 0, 0, 0]));
    for (const span of [60, 3600]) {
      await page.goto(`${explorer}/?span=${span}`);
      await see(page, ".tile:has-text('over the last minute') strong", /^2$/);
    }
  },

  async "two replicas that lack a quorum are never called silent"(page) {
    await page.goto(`${explorer}/mirror`);
    await page.locator(".replicas .signing").nth(4).waitFor();
    const look = () => page.locator(".replicas li", { hasText: "waiting" }).nth(1).waitFor();
    await whilePaused("judge", look, 3);
    // This is the longest that a mirror goes without hearing those two.
    await alter(page, "mirror", (mirror) => {
      const signature = (age_ms) => ({ entry: mirror.verified, age_ms });
      return { ...mirror, age_ms: 0, signatures: [7000, 7000, 6e4, 6e4, 6e4].map(signature) };
    });
    await page.reload();
    await page.locator(".replicas .silent").nth(2).waitFor();
    assert.equal(await page.locator(".replicas .silent").count(), 3);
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
