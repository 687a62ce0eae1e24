// The gateway, through the `openai` package for Node. check.py describes the cluster.

const assert = require("node:assert/strict");
const { test } = require("node:test");
const { OpenAI } = require("openai");

const client = new OpenAI({ maxRetries: 0 });
const only = (server) => ({ provider: { only: [server] } });
const messages = [{ role: "user", content: "hello" }];
const request = { model: "tiny", messages, max_completion_tokens: 24, seed: 1, ...only("server-0") };
const chat = (settings, by = client) => by.chat.completions.create({ ...request, ...settings });

async function status(id) {
  const response = await fetch(`${process.env.JUDGE_URL}/v1/answers/${id}`);
  return (await response.json()).status;
}

test("models", async () => {
  assert.deepEqual((await client.models.list()).data.map((model) => model.id), ["tiny"]);
});

test("a stream says the same as a whole answer, and its id is the key to its receipt", async () => {
  const whole = await chat();
  const stream = client.chat.completions.stream({ ...request, stream_options: { include_usage: true } });
  const streamed = await stream.finalChatCompletion();
  assert.equal(streamed.choices[0].message.content, whole.choices[0].message.content);
  assert.deepEqual(streamed.usage, whole.usage);
  assert.equal(await status(streamed.id), "pending");
});

test("text completions", async () => {
  const text = { model: "tiny", prompt: "once", temperature: 0, ...only("server-0") };
  let streamed = "";
  for await (const chunk of await client.completions.create({ ...text, stream: true })) {
    streamed += chunk.choices[0].text;
  }
  assert.equal(streamed, (await client.completions.create(text)).choices[0].text);
});

test("the client's own retry of a lost response keeps its key, and buys nothing more", async () => {
  const bought = [];
  const loseTheFirst = async (url, options) => {
    const response = await fetch(url, options);
    if (bought.push((await response.clone().json()).id) === 1) throw new Error("lost");
    return response;
  };
  const key = { headers: { "Idempotency-Key": crypto.randomUUID() } };
  const answer = await new OpenAI({ fetch: loseTheFirst }).chat.completions.create(request, key);
  assert.deepEqual(bought, [answer.id, answer.id]);
});

test("errors", async () => {
  const as = (apiKey) => client.withOptions({ apiKey });
  await assert.rejects(chat({}, as("sk-wrong")), OpenAI.AuthenticationError);
  await assert.rejects(chat({}, as("sk-poor")), { status: 402, code: "insufficient_quota" });
  await assert.rejects(chat({ n: 129 }), { status: 400, param: "n" });
  await assert.rejects(chat({ max_completion_tokens: 9999 }), { code: "context_length_exceeded" });
  await assert.rejects(chat(only("server-1")), (e) => e.status === 503 && e.headers.has("retry-after"));
});

test("a stream that its claim contradicts throws", async () => {
  let id;
  const buyUntilCaught = async () => {
    for (let tries = 0; tries < 64; tries++) {
      for await (const chunk of await chat({ stream: true, ...only("cheater-0") })) id = chunk.id;
    }
  };
  await assert.rejects(buyUntilCaught(), { code: "overturned" });
  assert.equal(await status(id), "overturned");
});

test("a forced call arrives whole through the stream helpers of both APIs", async () => {
  const parameters = { type: "object", properties: { stars: { enum: [5] } }, required: ["stars"] };
  const tool = { name: "rate", parameters };
  const forced = { model: "tiny", tool_choice: "required", parallel_tool_calls: false, ...only("server-0") };
  const tools = [{ type: "function", function: tool }];
  const chatted = await client.chat.completions.stream({ ...forced, messages, tools, max_tokens: 200 }).finalMessage();
  const responding = { ...forced, input: "hello", tools: [{ type: "function", ...tool }], max_output_tokens: 200 };
  const response = await client.responses.stream(responding).finalResponse();
  for (const call of [chatted.tool_calls[0].function, response.output[0]]) {
    assert.deepEqual([call.name, JSON.parse(call.arguments)], ["rate", { stars: 5 }]);
  }
});
