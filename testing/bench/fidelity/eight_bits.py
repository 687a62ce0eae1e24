"""What 8-bit inputs cost a trained model, beside FP8. See README.md.

    eight_bits.py FOLDER TOKENS [FORMAT...]

Each format is imitated in float32, by rounding where an engine would. The figures are KL divergences from float32.
A format is `fp8`, `fp8-blocks`, `engine:SUFFIX` for Tollgate itself, or `a8` with any of these after commas:
`span=N` for the columns that are rotated together, `block=N` for those that share an input's step, `head=0` to
leave the output matrix exact, `steps=N` for the steps in each doubling, and `cache=8`.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from math import gcd
from typing import Any

import numpy as np
import torch
import transformers
from engines import divergence, log_softmax, of_tollgate
from torch import Tensor
from torch.nn import functional
from trained import texts

THREADS = 8
FP8_LIMIT = 448
Rounding = Callable[[Tensor], Tensor]


@cache
def hadamard(size: int) -> Tensor:
    return torch.ones(1, 1) if size == 1 else torch.kron(torch.tensor([[1.0, 1], [1, -1]]), hadamard(size // 2))


def rotated(rows: Tensor, span: int) -> Tensor:
    span = gcd(span, rows.shape[-1])
    return (rows.unflatten(-1, (-1, span)) @ hadamard(span)).flatten(-2) / span**0.5


def in_bytes(rows: Tensor, block: int = 0, steps: int = 0) -> Tensor:
    blocks = rows.unflatten(-1, (-1, gcd(block, rows.shape[-1])))
    step = blocks.abs().amax(-1, keepdim=True).clamp(min=1e-20) / 127
    if steps:
        unit = step.log2().floor().exp2() / steps
        step = (step / unit).ceil() * unit
    return ((blocks / step).round() * step).flatten(-2)


def in_fp8(rows: Tensor, height: int = 1, width: int = 0) -> Tensor:
    flat = rows.reshape(-1, rows.shape[-1])
    blocks = flat.unflatten(1, (-1, gcd(width, flat.shape[1]))).unflatten(0, (-1, gcd(height, len(flat))))
    step = blocks.abs().amax((1, 3), keepdim=True).clamp(min=1e-20) / FP8_LIMIT
    return ((blocks / step).to(torch.float8_e4m3fn).float() * step).reshape(rows.shape)


@contextmanager
def imitating(model: Any, name: str) -> Iterator[None]:
    """Rounds both operands of every product with a matrix of weights. FP8 leaves the output and routers exact."""
    kind, *pairs = name.split(",")
    options = {"span": 256, "block": 0, "head": 1, "steps": 8, "cache": 16}
    options |= {key: int(value) for key, value in (pair.split("=") for pair in pairs)}
    span = options["span"]
    roundings: dict[str, tuple[Rounding, Rounding]] = {
        "fp8": (in_fp8, in_fp8),
        "fp8-blocks": (lambda it: in_fp8(it, 1, 128), lambda it: in_fp8(it, 128, 128)),
        "a8": (
            lambda it: in_bytes(rotated(it, span), options["block"], options["steps"]),
            lambda it: in_bytes(rotated(it, span)),
        ),
    }
    of_input, of_weights = roundings[kind]
    exact = {it.data_ptr() for key, it in model.named_parameters() if "router" in key and kind != "a8"}
    if kind != "a8" or not options["head"]:
        exact.add(model.lm_head.weight.data_ptr())
    linear, attention = functional.linear, functional.scaled_dot_product_attention

    def rounded_linear(values: Tensor, weights: Tensor, bias: Tensor | None = None) -> Tensor:
        if weights.data_ptr() in exact or not len(values):
            return linear(values, weights, bias)
        return linear(of_input(values), of_weights(weights), bias)

    def rounded_attention(queries: Tensor, keys: Tensor, values: Tensor, *rest: Any, **named: Any) -> Tensor:
        if options["cache"] == 8:
            keys, values = rotated(in_bytes(rotated(keys, span)), span), in_bytes(values)
        return attention(queries, keys, values, *rest, **named)

    vars(functional).update(linear=rounded_linear, scaled_dot_product_attention=rounded_attention)
    yield
    vars(functional).update(linear=linear, scaled_dot_product_attention=attention)


def main() -> None:
    folder, length, *formats = sys.argv[1:]
    torch.set_grad_enabled(False)
    torch.set_num_threads(THREADS)
    tokenizer = transformers.AutoTokenizer.from_pretrained(folder)
    tokenizer.chat_template = tokenizer.chat_template or "{% for it in messages %}{{ it.content }}\n\n{% endfor %}"
    samples = [tokenizer(text).input_ids[: int(length)] for text in texts(tokenizer).values()]
    model = transformers.AutoModelForCausalLM.from_pretrained(
        folder, dtype=torch.float32, experts_implementation="eager"
    )
    exact = [log_softmax(logits) for logits in model(torch.tensor(samples)).logits.numpy()]
    for name in formats:
        if name.startswith("engine:"):
            own = folder + name.removeprefix("engine:")
            found = [np.concatenate(list(of_tollgate(own, it, THREADS, exact[0].shape[1]))) for it in samples]
        else:
            with imitating(model, name):
                found = list(model(torch.tensor(samples)).logits.numpy())
        figures = " | ".join(f"{divergence(*pair).mean():.5f}" for pair in zip(exact, found, strict=True))
        print(f"| {folder.split('/')[-1]} | {name} | {figures} |", flush=True)


if __name__ == "__main__":
    main()
