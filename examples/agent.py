#!/usr/bin/env python3
"""An agent with two tools, in two frameworks that know nothing of Tollgate but its URL.

    tollgate up --model hf:HuggingFaceTB/SmolLM2-1.7B-Instruct
    pip install langchain langchain-openai 'pydantic-ai-slim[openai]'
    OPENAI_BASE_URL=... OPENAI_API_KEY=... examples/agent.py    # as `up` prints them

The model chooses its own calls. The exit status is 1 unless each agent calls both tools and gives both results.
"""

import os
import sys

import langchain.agents
import langchain_openai
import openai
import pydantic_ai

INSTRUCTIONS = "You are a helpful assistant."
QUESTION = "Where does order 1042 ship to? And what is the temperature in Oslo?"

calls: list[str] = []


def get_order_city(order_id: int) -> str:
    """Get the city that an order ships to."""
    calls.append(f"get_order_city({order_id})")
    return "Lisbon" if order_id == 1042 else "There is no such order."


def get_temperature(city: str) -> str:
    """Get the temperature in a city."""
    calls.append(f"get_temperature({city})")
    return "-7 degrees" if city == "Oslo" else "There is no such city."


def with_langchain(model: str) -> str:
    chat = langchain_openai.ChatOpenAI(model=model, temperature=0)
    agent = langchain.agents.create_agent(chat, [get_order_city, get_temperature], system_prompt=INSTRUCTIONS)
    return str(agent.invoke({"messages": [("user", QUESTION)]}, {"recursion_limit": 20})["messages"][-1].content)


def with_pydantic_ai(model: str) -> str:
    agent = pydantic_ai.Agent(f"openai:{model}", instructions=INSTRUCTIONS, tools=[get_order_city, get_temperature])
    return str(agent.run_sync(QUESTION, model_settings={"temperature": 0}).output)


def main() -> int:
    os.environ["LANGSMITH_TRACING"] = "false"
    model = openai.OpenAI().models.list().data[0].id
    misses = 0
    for run in (with_langchain, with_pydantic_ai):
        calls.clear()
        answer = run(model)
        has_called_both = {"get_order_city(1042)", "get_temperature(Oslo)"} <= set(calls)
        is_right = has_called_both and "Lisbon" in answer and "-7" in answer
        print("right" if is_right else "WRONG", run.__name__, calls, repr(answer), flush=True)
        misses += not is_right
    return int(misses > 0)


if __name__ == "__main__":
    sys.exit(main())
