// Makes a call with OpenAI's Node SDK for each line of JSON on stdin, and prints what came of it. sdks.py runs this.
const readline = require("node:readline");
const { OpenAI, APIError } = require("openai");

const maxRetries = Number(process.argv[2]);

/** The response or its chunks, or null if the SDK gave up. */
async function call({ url, key, body }) {
  const client = new OpenAI({ baseURL: url, apiKey: key, maxRetries });
  const api = body.messages ? client.chat.completions : client.completions;
  try {
    const result = await api.create(body);
    if (!body.stream) return [result];
    const chunks = [];
    for await (const chunk of result) chunks.push(chunk);
    return chunks;
  } catch (error) {
    if (error instanceof APIError) return null;
    throw error;
  }
}

readline.createInterface({ input: process.stdin }).on("line", async (line) => {
  const job = JSON.parse(line);
  console.log(JSON.stringify({ n: job.n, parts: await call(job) }));
});
