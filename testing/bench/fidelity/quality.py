"""How far Tollgate's predictions are from float32's, beside llama.cpp's Q8_0. See README.md.

    quality.py GGUF DIRECTORY [TOKENS]

Float32 is llama.cpp on the file's own weights, widened. A Llama is also rescaled in ways that leave it
mathematically the same. It fails unless each KL divergence is at most twice Q8_0's or 0.008.
"""

import subprocess
import sys
from pathlib import Path

import numpy as np

from engines import F16, Q8_0, ROOT, divergence, log_softmax, of_llama, of_tollgate, open_llama, read, write

THREADS = 3
# No model has seen these, and no choice in the import was made on them.
COMMIT = "81b9cd0"
TEXTS = {"prose": "docs/*.md", "code": "crates/rules/src/*.rs"}
COLUMNS = [7, 100, 301, 500]


def text(pattern):
    git = lambda *arguments: subprocess.check_output(["git", "-C", ROOT, *arguments], text=True)
    files = [name for name in git("ls-tree", "-r", "--name-only", COMMIT).split() if Path(name).match(pattern)]
    return "\n".join(git("show", f"{COMMIT}:{name}") for name in files if "benchmarks" not in name)


def rescaled(keys, tensors, how):
    keys, tensors = dict(keys), dict(tensors)

    def scale(ending, factor):
        tensors.update({name: t * factor for name, t in tensors.items() if name.endswith(f"{ending}.weight")})

    if how == "residual-x8":
        for ending in ["token_embd", "attn_output", "ffn_down"]:
            scale(ending, 8)
        scale("output_norm", 1 / 8)
        epsilon, kind = keys["llama.attention.layer_norm_rms_epsilon"]
        keys["llama.attention.layer_norm_rms_epsilon"] = (64 * epsilon, kind)
    elif how == "keys-x16":
        scale("attn_k", 16)
        scale("attn_q", 1 / 16)
    elif how == "columns-x20":
        factors = np.ones(keys["llama.embedding_length"][0], "f4")
        factors[COLUMNS] = 20
        for ending in ["attn_q", "attn_k", "attn_v", "ffn_gate", "ffn_up"]:
            scale(ending, factors)
        for ending in ["attn_norm", "ffn_norm"]:
            scale(ending, 1 / factors)
    return keys, tensors


def prepare(source, directory):
    """For each rescaling, its file in float32 and in Q8_0."""
    keys, tensors = read(source)
    is_llama = keys["general.architecture"][0] == "llama"
    files = {}
    for how in ["as-it-is"] + is_llama * ["residual-x8", "keys-x16", "columns-x20"]:
        exact, coarse = files[how] = [directory / f"{source.stem}-{how}{end}.gguf" for end in ["", "-q8_0"]]
        if not coarse.exists():
            write(exact, *rescaled(keys, tensors, how))
            write(coarse, *rescaled(keys, tensors, how), Q8_0)
    return files, len(tensors["token_embd.weight"])


if __name__ == "__main__":
    source, directory = Path(sys.argv[1]), Path(sys.argv[2])
    length = int(sys.argv[3]) if len(sys.argv) > 3 else 8192
    files, vocabulary = prepare(source, directory)
    is_met = True
    for name, pattern in TEXTS.items():
        tokens = open_llama(source, 256, 1).tokenize(text(pattern).encode())[:length]
        assert len(tokens) == length
        engines = []
        for exact, coarse in files.values():
            engines += [of_tollgate(f"{exact}+q8", tokens, THREADS, vocabulary), of_llama(coarse, tokens, THREADS, F16)]
        totals = np.zeros(len(engines))
        for exact, *others in zip(of_llama(files["as-it-is"][0], tokens, THREADS), *engines, strict=True):
            exact = log_softmax(exact)
            totals += [divergence(exact, logits).sum() for logits in others]
        for how, (ours, theirs) in zip(files, totals.reshape(-1, 2) / length):
            is_met &= ours <= max(2 * theirs, 0.008)
            print(f"{source.stem} {how} {name}: Tollgate {ours:.5f}, Q8_0 {theirs:.5f}", flush=True)
    sys.exit(not is_met)
