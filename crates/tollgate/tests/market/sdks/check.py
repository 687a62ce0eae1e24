"""The gateway, through the `openai`, `anthropic` and `langchain-openai` packages.

The cluster has `server-0`, a dead `server-1`, and a `cheater-0` that streams other tokens than it
runs. The key `sk-poor` has no credits.
"""

import datetime
import json
import os
import unittest
import urllib.request
import uuid

import anthropic
import httpx2
import langchain_openai
import openai
import pydantic

client = openai.OpenAI(max_retries=0)
HELLO = [{"role": "user", "content": "hello"}]


def only(*servers):
    return {"provider": {"only": servers}}


def chat(client=client, **settings):
    request = {"model": "tiny", "messages": HELLO, "max_tokens": 24, "seed": 1}
    return client.chat.completions.create(**{**request, "extra_body": only("server-0"), **settings})


def text(completion):
    return completion.choices[0].message.content


def status(answer_id):
    with urllib.request.urlopen(f"{os.environ['JUDGE_URL']}/v1/answers/{answer_id}") as response:
        return json.load(response)["status"]


class OpenAI(unittest.TestCase):
    def test_models(self):
        self.assertEqual([model.id for model in client.models.list()], ["tiny"])
        self.assertEqual(client.models.retrieve("tiny").object, "model")

    def test_the_id_is_the_key_to_the_receipt(self):
        completion = chat()
        openai.types.chat.ChatCompletion.model_validate(completion.to_dict())
        self.assertEqual(status(completion.id), "pending")
        self.assertEqual(completion.choices[0].finish_reason, "length")
        self.assertEqual(completion.usage.completion_tokens, 24)

    def test_a_stream_says_the_same_and_has_usage_only_if_asked(self):
        whole = chat(max_tokens=600)
        chunks = list(chat(max_tokens=600, stream=True))
        self.assertEqual("".join(chunk.choices[0].delta.content for chunk in chunks), text(whole))
        self.assertEqual(chunks[0].choices[0].delta.role, "assistant")
        self.assertEqual(chunks[-1].choices[0].finish_reason, whole.choices[0].finish_reason)
        self.assertEqual({(chunk.id, chunk.usage) for chunk in chunks}, {(chunks[0].id, None)})
        *_, last = chat(max_tokens=600, stream=True, stream_options={"include_usage": True})
        self.assertEqual((last.choices, last.usage), ([], whole.usage))

    def test_the_stream_helper(self):
        request = {"model": "tiny", "messages": HELLO, "max_tokens": 24, "seed": 1}
        with client.chat.completions.stream(**request, stop="e", extra_body=only("server-0")) as stream:
            self.assertEqual(text(stream.get_final_completion()), text(chat(stop="e")))

    def test_sampling_settings_are_honoured(self):
        self.assertEqual(text(chat()), text(chat()))
        self.assertNotEqual(text(chat(seed=2)), text(chat()))
        self.assertNotEqual(text(chat(seed=None)), text(chat(seed=None)))
        greedy = text(chat(temperature=0))
        self.assertEqual(text(chat(temperature=0, seed=2)), greedy)
        self.assertEqual(text(chat(top_p=0.0001, seed=-3)), greedy)
        self.assertEqual(text(chat(max_tokens=None, max_completion_tokens=24)), text(chat()))

    def test_content_may_be_a_list_of_parts(self):
        parts = [{"role": "user", "content": [{"type": "text", "text": "hello"}]}]
        self.assertEqual(text(chat(messages=parts)), text(chat()))

    def test_stop_strings_are_cut_and_one_of_a_single_token_is_not_paid_past(self):
        whole = text(chat())
        stopped = chat(stop=["never said", whole[8:13]])
        self.assertEqual(text(stopped), whole[: whole.index(whole[8:13])])
        self.assertEqual(stopped.choices[0].finish_reason, "stop")
        letter = next(c for c in whole if "!" <= c < "a")
        self.assertLess(chat(stop=letter).usage.completion_tokens, 24)

    def test_text_completions(self):
        request = {"model": "tiny", "prompt": "once", "seed": 1, "extra_body": only("server-0")}
        whole = client.completions.create(**request)
        self.assertEqual((whole.usage.prompt_tokens, whole.usage.completion_tokens), (4, 16))
        chunks = client.completions.create(**request, stream=True)
        self.assertEqual("".join(chunk.choices[0].text for chunk in chunks), whole.choices[0].text)

    def test_a_dead_server_is_passed_over(self):
        self.assertEqual(chat(extra_body=only("server-1", "server-0")).provider, "server-0")

    def test_an_idempotency_key_names_one_answer(self):
        ids = {chat(seed=None, extra_headers={"Idempotency-Key": "python"}).id for _ in range(2)}
        self.assertEqual(len(ids), 1)

    def test_the_clients_own_retry_of_a_lost_response_keeps_its_key_and_buys_nothing_more(self):
        bought = []

        def lose_the_first(response):
            bought.append(json.loads(response.read())["id"])
            if len(bought) == 1:
                raise httpx2.ReadError("lost")

        lossy = openai.DefaultHttpxClient(event_hooks={"response": [lose_the_first]})
        key = {"Idempotency-Key": str(uuid.uuid4())}
        answer = chat(openai.OpenAI(http_client=lossy), extra_headers=key)
        self.assertEqual(bought, [answer.id] * 2)

    def test_errors(self):
        long = [{"role": "user", "content": "a" * 9000}]
        for status_code, code, settings in [
            (401, "invalid_api_key", {"client": client.with_options(api_key="sk-wrong")}),
            (402, "insufficient_quota", {"client": client.with_options(api_key="sk-poor")}),
            (400, "context_length_exceeded", {"messages": long}),
            (400, "unsupported_parameter", {"extra_body": {"best_of": 2}}),
            (404, "model_not_found", {"model": "gpt-4"}),
            (413, "request_too_large", {"user": "a" * (2 << 20)}),
            (503, "unserved", {"extra_body": only("server-1"), "stream": True}),
        ]:
            with self.subTest(code), self.assertRaises(openai.APIStatusError) as caught:
                chat(**settings)
            error = caught.exception
            self.assertEqual((error.status_code, error.code), (status_code, code))
            self.assertEqual("retry-after" in error.response.headers, status_code == 503)

    def test_a_stream_that_its_claim_contradicts_raises(self):
        # Half of this cheater's claims agree with its streams, and are left to watchers.
        with self.assertRaises(openai.APIError) as caught:
            for _ in range(64):
                for chunk in chat(stream=True, extra_body=only("cheater-0")):
                    answer_id = chunk.id
        self.assertEqual((caught.exception.code, status(answer_id)), ("overturned", "overturned"))


class Rating(pydantic.BaseModel):
    stars: int = pydantic.Field(ge=1, le=5)
    day: datetime.date


RATE = {"name": "rate", "description": "Rates a day", "parameters": Rating.model_json_schema()}
SETTINGS = {"model": "tiny", "extra_body": {"seed": 1, **only("server-0")}}
CHEATED = {"model": "tiny", "stream": True, "extra_body": only("cheater-0")}


class Tools(unittest.TestCase):
    def test_parse_and_a_second_turn(self):
        parse = client.chat.completions.parse
        first = parse(messages=HELLO, response_format=Rating, max_tokens=200, **SETTINGS).choices[0].message
        self.assertIsInstance(first.parsed, Rating)
        self.assertTrue(text(chat(messages=[*HELLO, first.model_dump(mode="json", warnings=False), *HELLO])))

    def test_a_forced_call_whole_and_streamed_and_then_its_result(self):
        tools = [openai.pydantic_function_tool(Rating)]
        forced = {"tools": tools, "tool_choice": "required", "parallel_tool_calls": False}
        whole = chat(max_tokens=200, **forced)
        openai.types.chat.ChatCompletion.model_validate(whole.to_dict())
        [call] = whole.choices[0].message.tool_calls
        with client.chat.completions.stream(messages=HELLO, max_tokens=200, **forced, **SETTINGS) as stream:
            [streamed] = stream.get_final_completion().choices[0].message.tool_calls
        self.assertEqual(streamed.function.parsed_arguments, Rating.model_validate_json(call.function.arguments))
        result = {"role": "tool", "tool_call_id": call.id, "content": "noted"}
        self.assertTrue(text(chat(messages=[*HELLO, whole.choices[0].message, result], tools=tools)))

    def test_several_choices(self):
        expected = [text(chat(seed=seed)) for seed in (1, 2)]
        whole = chat(n=2)
        self.assertEqual([choice.message.content for choice in whole.choices], expected)
        self.assertEqual([status(choice.id) for choice in whole.choices], ["pending"] * 2)
        chunks = [chunk.choices[0] for chunk in chat(n=2, stream=True)]
        streamed = ["".join(it.delta.content for it in chunks if it.index == index) for index in (0, 1)]
        self.assertEqual(streamed, expected)


class Responses(unittest.TestCase):
    def test_text_whole_and_streamed(self):
        request = {"input": "hello", "max_output_tokens": 24, **SETTINGS}
        whole = client.responses.create(**request)
        openai.types.responses.Response.model_validate(whole.to_dict())
        self.assertEqual((whole.output_text, whole.status, status(whole.id)), (text(chat()), "incomplete", "pending"))
        events = list(client.responses.create(**request, stream=True))
        for event in events:
            pydantic.TypeAdapter(openai.types.responses.ResponseStreamEvent).validate_python(event.to_dict())
        self.assertEqual("".join(getattr(event, "delta", "") for event in events), whole.output_text)

    def test_a_forced_call_and_then_its_result(self):
        request = {"tools": [{"type": "function", "strict": False, **RATE}], "max_output_tokens": 200, **SETTINGS}
        forced = {"type": "function", "name": "rate"}
        with client.responses.stream(input=HELLO, tool_choice=forced, **request) as stream:
            [call] = stream.get_final_response().output
        Rating.model_validate_json(call.arguments)
        result = {"type": "function_call_output", "call_id": call.call_id, "output": "noted"}
        self.assertTrue(client.responses.create(input=[*HELLO, call, result], **request).output_text)

    def test_a_stream_that_its_claim_contradicts_raises(self):
        with self.assertRaises(openai.APIError) as caught:
            for _ in range(64):
                list(client.responses.create(input="hello", max_output_tokens=24, **CHEATED))
        self.assertEqual(caught.exception.code, "overturned")


class Anthropic(unittest.TestCase):
    root = os.environ["OPENAI_BASE_URL"].removesuffix("/v1")
    messages = anthropic.Anthropic(base_url=root, api_key=client.api_key, max_retries=0).messages

    def test_text_whole_and_streamed(self):
        whole = self.messages.create(messages=HELLO, max_tokens=24, **SETTINGS)
        anthropic.types.Message.model_validate(whole.to_dict())
        self.assertEqual((whole.content[0].text, whole.stop_reason), (text(chat()), "max_tokens"))
        with self.messages.stream(messages=HELLO, max_tokens=24, **SETTINGS) as stream:
            self.assertEqual(stream.get_final_text(), text(chat()))

    def test_a_forced_call_and_then_its_result(self):
        request = {"tools": [{"name": "rate", "input_schema": RATE["parameters"]}], "max_tokens": 200, **SETTINGS}
        with self.messages.stream(messages=HELLO, tool_choice={"type": "tool", "name": "rate"}, **request) as stream:
            message = stream.get_final_message()
        [call] = message.content
        self.assertEqual((message.stop_reason, call.name), ("tool_use", "rate"))
        Rating.model_validate(call.input)
        result = {"type": "tool_result", "tool_use_id": call.id, "content": "noted"}
        history = [*HELLO, {"role": "assistant", "content": message.content}, {"role": "user", "content": [result]}]
        self.assertTrue(self.messages.create(messages=history, **request).content)

    def test_errors(self):
        with self.assertRaises(anthropic.NotFoundError) as caught:
            self.messages.create(model="claude", messages=HELLO, max_tokens=1)
        self.assertEqual(caught.exception.body["type"], "error")

    def test_a_stream_that_its_claim_contradicts_raises(self):
        with self.assertRaises(anthropic.APIStatusError) as caught:
            for _ in range(64):
                list(self.messages.create(messages=HELLO, max_tokens=24, **CHEATED))
        self.assertEqual(caught.exception.body["error"]["code"], "overturned")


class LangChain(unittest.TestCase):
    settings = {"model": "tiny", "max_tokens": 24, "seed": 1, "extra_body": only("server-0")}

    def test_chat(self):
        model = langchain_openai.ChatOpenAI(**self.settings)
        reply = model.invoke("hello")
        self.assertEqual((reply.content, reply.usage_metadata["output_tokens"]), (text(chat()), 24))
        self.assertEqual(status(reply.response_metadata["id"]), "pending")
        self.assertEqual("".join(chunk.content for chunk in model.stream("hello")), reply.content)

    def test_structured_output_through_a_tool(self):
        model = langchain_openai.ChatOpenAI(**{**self.settings, "max_tokens": 200})
        self.assertIsInstance(model.with_structured_output(Rating, method="function_calling").invoke("hello"), Rating)

    def test_text(self):
        model = langchain_openai.OpenAI(**self.settings)
        self.assertEqual("".join(model.stream("once")), model.invoke("once"))


unittest.main()
