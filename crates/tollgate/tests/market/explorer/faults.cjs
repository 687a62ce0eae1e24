// The explorer's known faults: `node faults.cjs REDEMPTION_ID`. It prints the id of each that shows.

const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const { CHROMIUM, CLUSTER_DIR } = process.env;
const { api_key, explorer, gateway } = require(`${CLUSTER_DIR}/cluster.json`);

const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const has = async (page, selector, hasText) => (await page.locator(selector, { hasText }).count()) > 0;

async function openSignedIn(page, id) {
  await page.goto(`${explorer}/playground#key=${api_key}`);
  await see(page, "button", "Buy the answer");
  await page.goto(`${explorer}/answers/${id}`);
}

/** Each says whether its fault shows. `id` is that of a private answer. */
const FAULTS = {
  // Replicas that have signed nothing for 10 s are shown as signing.
  async E1(page) {
    await page.route("**/api/mirror", async (route) => {
      const mirror = await (await route.fetch()).json();
      const signatures = Array(5).fill({ entry: mirror.verified, age_ms: 10_000 });
      await route.fulfill({ json: { ...mirror, age_ms: 0, signatures } });
    });
    await page.goto(`${explorer}/mirror`);
    await see(page, ".replicas li");
    return has(page, ".replicas .signing");
  },

  // The same words from another run are put down to small errors, which the page cannot know.
  async E2(page, id) {
    const right = { output: ["a"], same_tokens: 1, is_over: true, is_whole: true, has_claimed_root: false };
    await page.route("**/right-text", (route) => route.fulfill({ json: right }));
    await page.goto(explorer);
    const remark = await page.evaluate(async (id) => {
      const { followRightText } = await import(new URL("answer.js", document.querySelector("script[src]").src));
      return new Promise((done) => followRightText({ id }, null, (card) => done(card().textContent)));
    }, id);
    return remark.includes("too small to change one");
  },

  // A buyer who has signed in is asked to sign in, because the judge is away.
  async E3(page, id) {
    const [headers, error] = [{ "access-control-allow-origin": "*" }, { message: "the judge is away" }];
    await page.route("**/content", (route) => route.fulfill({ status: 503, headers, json: { error } }));
    await openSignedIn(page, id);
    await see(page, ".banner", "the judge is away");
    return has(page, "form", "If you bought it, sign in");
  },

  // A redemption is not found by its id.
  async E4(page) {
    const found = await (await page.request.get(`${explorer}/api/search?q=${process.argv[2]}`)).json();
    return Object.values(found).flat().length === 0;
  },

  // There is no way to sign out.
  async E5(page) {
    await page.goto(`${explorer}/playground#key=${api_key}`);
    await see(page, "button", "Buy the answer");
    return !(await has(page, "button", /sign out/i));
  },

  // Publishing never says that the gateway is silent.
  async E6(page, id) {
    await page.route("**/publish", () => {});
    await openSignedIn(page, id);
    await page.getByRole("button", { name: "Publish this answer" }).click();
    await page.getByRole("button", { name: "Yes, publish it" }).click();
    // The page's own timer of 4 s would fire before this one.
    await page.evaluate(() => new Promise((done) => setTimeout(done, 4500)));
    return !(await has(page, "main", "has not answered yet"));
  },

  // Signing in for the proof leaves the text locked.
  async E7(page, id) {
    await page.goto(`${explorer}/answers/${id}`);
    await see(page, "form", "Its text is private");
    await page.getByRole("button", { name: "Save the answer's proof" }).click();
    const form = page.locator("form", { hasText: "Its proof is private" });
    await form.getByLabel("API key").fill(api_key);
    await Promise.all([page.waitForEvent("download"), form.getByRole("button").click()]);
    return has(page, "form", "Its text is private");
  },
};

async function buy() {
  const headers = { authorization: `Bearer ${api_key}`, "content-type": "application/json" };
  const body = JSON.stringify({ model: "tiny", prompt: "hello", max_tokens: 2 });
  const response = await fetch(`${gateway}/completions`, { method: "POST", headers, body });
  assert.ok(response.ok);
  return (await response.json()).id;
}

async function browse(browser) {
  for (const [name, shows] of Object.entries(FAULTS)) {
    const page = await browser.newPage();
    page.setDefaultTimeout(120_000);
    if (await shows(page, await buy())) console.log(name);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
  }
}

(async () => {
  const browser = await chromium.launch({ executablePath: CHROMIUM });
  await browse(browser).finally(() => browser.close());
})();
