#!/usr/bin/env python3
"""Buys constrained answers from a running market, checks each, and compares the server's CPU time with plain ones.

    tollgate up --model smollm2 &
    constrained.py URL API_KEY SERVER_PID [ANSWERS]

Needs Linux and `pip install jsonschema`. Each round of constrained answers is followed by plain ones
with the same prompts and lengths, so both meet the same noise.
"""

import json
import os
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import jsonschema

ROUND, AT_ONCE = 100, 8


def record(**properties):
    return {"type": "object", "properties": properties, "required": list(properties), "additionalProperties": False}


TEXT = {"type": "string", "maxLength": 30}
QUESTIONS = [
    ("Invent a person: name, age and city.", record(name=TEXT, age={"type": "integer"}, city={"type": "string"})),
    ("Is 'I loved this film' positive? Give a score.", record(mood={"enum": ["positive", "negative"]}, score={"type": "number"})),
    ("List up to three fruits.", {"type": "array", "items": TEXT, "minItems": 1, "maxItems": 3}),
    (
        "Describe a book and its author.",
        {
            "type": "object",
            "properties": {"title": TEXT, "author": {"$ref": "#/$defs/author"}, "year": {"type": ["integer", "null"]}},
            "required": ["title", "author"],
            "$defs": {"author": record(name=TEXT, alive={"type": "boolean"})},
        },
    ),
    ("Give the capital of France as a small object.", {"type": "object"}),
]


def main(url, key, pid, wanted="1000"):
    def call(path, body=None):
        headers = {"Authorization": f"Bearer {key}"}
        request = urllib.request.Request(f"{url}/{path}", body and json.dumps(body).encode(), headers)
        while True:
            try:
                return json.load(urllib.request.urlopen(request))
            except urllib.error.HTTPError as error:
                if "Retry-After" not in error.headers:
                    raise
                print(error.code, json.load(error)["error"]["code"], file=sys.stderr)
                time.sleep(int(error.headers["Retry-After"]))

    def cpu_s():
        with open(f"/proc/{pid}/stat") as stat:
            return sum(map(int, stat.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    def ask(seed, **settings):
        messages = [{"role": "user", "content": QUESTIONS[seed % len(QUESTIONS)][0] + " Answer in JSON."}]
        return call("chat/completions", {"model": model, "messages": messages, "seed": seed, "temperature": 0.8, **settings})

    def constrained(seed):
        schema = QUESTIONS[seed % len(QUESTIONS)][1]
        reply = ask(seed, max_tokens=128, response_format={"type": "json_schema", "json_schema": {"name": "x", "schema": schema}})
        choice = reply["choices"][0]
        if choice["finish_reason"] == "stop":
            jsonschema.validate(json.loads(choice["message"]["content"]), schema)
        return seed, reply["usage"]["completion_tokens"], choice["finish_reason"] == "stop"

    model = call("models")["data"][0]["id"]
    asked = finished = tokens = with_s = without_s = 0
    with ThreadPoolExecutor(AT_ONCE) as pool:
        while finished < int(wanted):
            start = cpu_s()
            answers = list(pool.map(constrained, range(asked, asked + ROUND)))
            middle = cpu_s()
            list(pool.map(lambda it: ask(it[0], max_tokens=it[1], ignore_eos=True), answers))
            end = cpu_s()
            asked, with_s, without_s = asked + ROUND, with_s + middle - start, without_s + end - middle
            finished += sum(it[2] for it in answers)
            tokens += sum(it[1] for it in answers)
            print(
                f"{finished} of {asked} finished, and all those fit. {tokens} tokens took {with_s:.1f} s, and {without_s:.1f} s "
                f"plain: {without_s / with_s:.2f} of the speed ({(end - middle) / (middle - start):.2f} in this round)",
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
