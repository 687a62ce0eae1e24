#!/usr/bin/env python3
"""The GPU's peer: Llama-2-7B's shapes in bf16 PyTorch, on random weights. Prints one JSON object.

It is given what a serving engine would give it: fused projections, compiled elementwise steps, the faster
of two attention kernels, and a CUDA graph around each step. It samples greedily and commits to nothing.
Run it beside `cargo bench --bench gpu`, which prints the same keys.
"""

import json
import statistics
import sys
import time

import torch
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel

LAYERS, WIDTH, HIDDEN, HEADS, HEAD, VOCABULARY = 32, 4096, 11008, 32, 128, 32000
PROMPT, OUTPUT = 1020, 129


def random(*shape, scale=1.0):
    return torch.randn(shape, device="cuda", dtype=torch.bfloat16) * scale


def matrix(rows, columns):
    return random(rows, columns, scale=columns**-0.5)


@torch.compile(dynamic=False)
def add_and_normalise(residual, change, gains):
    residual = residual + change
    wide = residual.float()
    return residual, (wide * torch.rsqrt(wide.square().mean(-1, keepdim=True) + 1e-5)).to(gains.dtype) * gains


@torch.compile(dynamic=False)
def rotate(qkv, cosines, sines):
    """Queries, keys and values, each as runs by heads by positions by dimensions."""
    heads = qkv.unflatten(-1, (3, HEADS, HEAD)).permute(2, 0, 3, 1, 4)
    first, second = heads[:2].chunk(2, -1)
    turned = torch.cat([first * cosines - second * sines, first * sines + second * cosines], -1)
    return turned[0], turned[1], heads[2]


@torch.compile(dynamic=False)
def activate(gate_up):
    gate, up = gate_up.chunk(2, -1)
    return functional.silu(gate) * up


class Llama:
    def __init__(self):
        shapes = (3 * WIDTH, WIDTH), (WIDTH, WIDTH), (2 * HIDDEN, WIDTH), (WIDTH, HIDDEN)
        self.layers = [[matrix(*shape) for shape in shapes] for _ in range(LAYERS)]
        self.embedding, self.output = random(VOCABULARY, WIDTH), matrix(VOCABULARY, WIDTH)
        self.gains = torch.ones_like(self.embedding[0])
        frequencies = 1e4 ** (-torch.arange(HEAD // 2, device="cuda") / (HEAD // 2))
        angles = torch.arange(PROMPT + OUTPUT, device="cuda")[:, None] * frequencies
        self.cosines, self.sines = angles.cos().bfloat16(), angles.sin().bfloat16()

    def step(self, tokens, caches, start):
        end = start + tokens.shape[1]
        residual = self.embedding[tokens]
        change = torch.zeros_like(residual)
        for (qkv, output, gate_up, down), (keys, values) in zip(self.layers, caches):
            residual, x = add_and_normalise(residual, change, self.gains)
            q, k, v = rotate(functional.linear(x, qkv), self.cosines[start:end], self.sines[start:end])
            keys[:, :, start:end], values[:, :, start:end] = k, v
            x = functional.scaled_dot_product_attention(q, keys[:, :, :end], values[:, :, :end], is_causal=start == 0)
            change = functional.linear(x.transpose(1, 2).flatten(2), output)
            residual, x = add_and_normalise(residual, change, self.gains)
            change = functional.linear(activate(functional.linear(x, gate_up)), down)
        _, x = add_and_normalise(residual, change, self.gains)
        return functional.linear(x[:, -1], self.output).argmax(-1)


def median_ms(step):
    step()
    torch.cuda.synchronize()
    graph = torch.cuda.CUDAGraph()
    with torch.cuda.graph(graph):
        tokens = step()
    times = []
    for _ in range(21):
        start = time.perf_counter()
        graph.replay()
        tokens.tolist()
        times.append((time.perf_counter() - start) * 1e3)
    return statistics.median(times)


def measure(model, runs, start, length):
    caches = [[random(runs, HEADS, PROMPT + OUTPUT, HEAD) for _ in "kv"] for _ in range(LAYERS)]
    tokens = torch.randint(VOCABULARY, (runs, length), device="cuda")
    times = {}
    for backend in SDPBackend.FLASH_ATTENTION, SDPBackend.CUDNN_ATTENTION:
        try:
            with sdpa_kernel(backend):
                times[backend.name] = median_ms(lambda: model.step(tokens, caches, start))
        except RuntimeError as error:
            print(backend.name, error, file=sys.stderr)
    print(runs, "runs of", length, "positions:", times, file=sys.stderr)
    return round(min(times.values()), 3)


if __name__ == "__main__":
    torch.set_grad_enabled(False)
    model = Llama()
    report = {"device": torch.cuda.get_device_name(), "prefill_ms": measure(model, 1, 0, PROMPT)}
    for runs in 1, 16, 64:
        report[f"decode_{runs}_ms"] = measure(model, runs, PROMPT + OUTPUT // 2, 1)
    print(json.dumps(report))
