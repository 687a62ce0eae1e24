"""Holds each family of models against llama.cpp, on small files of seeded weights. See README.md.

    architectures.py DIRECTORY

Each case has controls: Tollgate is given a file that is wrong on purpose in one respect, and must then
fail the same comparison.
"""

import sys
from pathlib import Path

import numpy as np
from gguf import GGUFValueType as Type

from engines import divergence, log_softmax, of_llama, of_tollgate, write

WIDTH, HIDDEN, HEADS, KV_HEADS, POSITIONS = 128, 192, 4, 2, 256
WORDS = ["<unk>", "<s>", "</s>"] + [f"<0x{byte:02X}>" for byte in range(256)]
# The mean KL divergence that rounding to eight bits may cost.
TOLERANCE = 0.001

BIASES = ["attn_q.bias", "attn_k.bias", "attn_v.bias"]
HEAD_NORMS = ["attn_q_norm.weight", "attn_k_norm.weight"]
POST_NORMS = ["post_attention_norm.weight", "post_ffw_norm.weight"]
YARN = {"rope.scaling.type": "yarn", "rope.scaling.factor": 4.0, "rope.scaling.original_context_length": 256}
GEMMA = {"attention.sliding_window": 40, "rope.freq_base": 1e6}


def model(family, vectors=(), settings=(), layers=2, head=32, is_tied=False):
    random = np.random.default_rng(0)
    matrix = lambda rows, columns, size=1.0: random.normal(0, size / columns**0.5, (rows, columns)).astype("f4")
    gains = lambda length, size=1.0: (size * random.uniform(0.5, 1.5, length)).astype("f4")
    tensors = {"token_embd.weight": matrix(len(WORDS), WIDTH, 2), "output_norm.weight": gains(WIDTH)}
    if not is_tied:
        tensors["output.weight"] = matrix(len(WORDS), WIDTH, 2)
    for layer in range(layers):
        block = {
            "attn_norm.weight": gains(WIDTH),
            "attn_q.weight": matrix(HEADS * head, WIDTH, 1.5),
            "attn_k.weight": matrix(KV_HEADS * head, WIDTH),
            "attn_v.weight": matrix(KV_HEADS * head, WIDTH),
            "attn_output.weight": matrix(WIDTH, HEADS * head, 0.2),
            "ffn_norm.weight": gains(WIDTH),
            "ffn_gate.weight": matrix(HIDDEN, WIDTH),
            "ffn_up.weight": matrix(HIDDEN, WIDTH),
            "ffn_down.weight": matrix(WIDTH, HIDDEN, 0.1),
        }
        for name in vectors:
            if name in BIASES:
                block[name] = random.normal(0, 0.5, len(block[name.replace("bias", "weight")])).astype("f4")
            else:
                block[name] = gains(head, 1.2) if name in HEAD_NORMS else gains(WIDTH, 5 / layers)
        tensors |= {f"blk.{layer}.{name}": tensor for name, tensor in block.items()}
    settings = {
        "block_count": layers, "context_length": 1024, "embedding_length": WIDTH, "feed_forward_length": HIDDEN,
        "attention.head_count": HEADS, "attention.head_count_kv": KV_HEADS, "attention.key_length": head,
        "attention.value_length": head, "attention.layer_norm_rms_epsilon": 1e-6, "rope.freq_base": 1e4,
        **dict(settings),
    }
    typed = lambda value: (value, {str: Type.STRING, int: Type.UINT32, float: Type.FLOAT32}[type(value)])
    keys = {
        "general.architecture": typed(family),
        **{f"{family}.{key}": typed(value) for key, value in settings.items()},
        "tokenizer.ggml.model": typed("llama"),
        "tokenizer.ggml.tokens": (WORDS, Type.ARRAY, Type.STRING),
        "tokenizer.ggml.scores": ([0.0] * len(WORDS), Type.ARRAY, Type.FLOAT32),
        "tokenizer.ggml.token_type": ([2, 3, 3] + [6] * 256, Type.ARRAY, Type.INT32),
        "tokenizer.ggml.bos_token_id": typed(1),
        "tokenizer.ggml.eos_token_id": typed(2),
    }
    return keys, tensors


def setting(name, value):
    def change(keys, tensors):
        key = f"{keys['general.architecture'][0]}.{name}"
        return keys | {key: (value, keys[key][1] if key in keys else Type.FLOAT32 if type(value) is float else Type.UINT32)}, tensors

    return f"{name} = {value}", change


def flattened(name):
    """Every such vector loses all that is particular to it."""
    flat = lambda tensor: np.full_like(tensor, tensor.mean())
    return f"flat {name}", lambda keys, tensors: (keys, {n: flat(t) if n.endswith(name) else t for n, t in tensors.items()})


def halved(name):
    """The square of every such vector is halved."""
    return f"smaller {name}", lambda keys, tensors: (keys, {n: t * 0.5**0.5 if n.endswith(name) else t for n, t in tensors.items()})


GEMMA_NORMS = HEAD_NORMS + POST_NORMS
CASES = {
    "llama": (model("llama"), [setting("rope.freq_base", 2e4)]),
    "llama with YaRN": (model("llama", settings=YARN), [setting("rope.scaling.type", "linear"), setting("rope.scaling.yarn_beta_fast", 4.0)]),
    "qwen2": (model("qwen2", BIASES), [flattened(name) for name in BIASES]),
    "qwen2 with YaRN, in several files": (model("qwen2", BIASES, YARN, is_tied=True), [setting("rope.scaling.factor", 2.0)]),
    "qwen3": (model("qwen3", HEAD_NORMS, head=64), [flattened(name) for name in HEAD_NORMS]),
    "gemma3": (
        model("gemma3", GEMMA_NORMS, GEMMA | {"rope.scaling.type": "linear", "rope.scaling.factor": 8.0}, layers=7, head=256, is_tied=True),
        [flattened(name) for name in GEMMA_NORMS]
        + [setting("attention.sliding_window", 41), setting("attention.sliding_window_pattern", 5)]
        + [setting("rope.freq_base_swa", 1e6), setting("rope.scaling.factor", 1.0)],
    ),
    "gemma3 of 62 layers": (model("gemma3", GEMMA_NORMS, GEMMA, layers=62, head=64), [halved("attn_q_norm.weight")]),
    "mistral3": (
        model("mistral3", settings=YARN | {"rope.scaling.yarn_log_multiplier": 1.0, "attention.temperature_scale": 0.1, "rope.scaling.yarn_beta_fast": 16.0}, head=64),
        [setting("rope.scaling.yarn_log_multiplier", 0.0), setting("rope.scaling.yarn_beta_fast", 4.0)],
    ),
}

if __name__ == "__main__":
    directory = Path(sys.argv[1])
    tokens = np.random.default_rng(1).integers(len(WORDS), size=POSITIONS).tolist()
    is_right = True
    for name, (contents, controls) in CASES.items():
        path = directory / "case.gguf"
        write(path, *contents, tensors_per_file=10 * name.endswith("several files"))
        if name.endswith("several files"):
            path = min(directory.glob("case-00001-of-*.gguf"))
        exact = log_softmax(next(of_llama(path, tokens, 2)))
        distance = lambda path: divergence(exact, np.concatenate(list(of_tollgate(f"{path}+q8", tokens, 1, len(WORDS))))).mean()
        print(f"{name}: {(ours := distance(path)):.5f}")
        is_right &= ours <= TOLERANCE
        for title, change in controls:
            write(directory / "control.gguf", *change(*contents))
            print(f"    with {title}: {(control := distance(directory / 'control.gguf')):.5f}")
            is_right &= control > TOLERANCE
    sys.exit(not is_right)
