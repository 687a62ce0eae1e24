"""The logits of llama.cpp and of Tollgate, a stretch of positions at a time, and the files that they read."""

import ctypes
import os
import subprocess
from pathlib import Path

import gguf
import llama_cpp
import numpy as np

ROOT = Path(__file__).resolve().parents[3]
LOGITS = os.environ.get("LOGITS", ROOT / "target/debug/examples/logits")
STRETCH = 256
ACTIVATION_BITS = 14
F32, F16, Q8_0 = (gguf.GGMLQuantizationType[name] for name in ["F32", "F16", "Q8_0"])


def open_llama(path, positions, threads, cache=F32):
    return llama_cpp.Llama(
        str(path), n_ctx=positions, n_batch=STRETCH, n_threads=threads, n_threads_batch=threads,
        type_k=int(cache), type_v=int(cache), flash_attn=False, verbose=False,
        # The binding's own defaults would override the file's settings for YaRN.
        yarn_ext_factor=-1.0, yarn_attn_factor=-1.0, yarn_beta_fast=-1.0, yarn_beta_slow=-1.0,
    )


def of_llama(path, tokens, threads, cache=F32):
    model = open_llama(path, len(tokens), threads, cache)
    batch = llama_cpp.llama_batch_init(STRETCH, 0, 1)
    for start in range(0, len(tokens), STRETCH):
        stretch = tokens[start : start + STRETCH]
        batch.n_tokens = len(stretch)
        for i, token in enumerate(stretch):
            batch.token[i], batch.pos[i], batch.logits[i] = token, start + i, True
            batch.n_seq_id[i], batch.seq_id[i][0] = 1, 0
        assert llama_cpp.llama_decode(model.ctx, batch) == 0
        logits = ctypes.cast(llama_cpp.llama_get_logits(model.ctx), ctypes.POINTER(ctypes.c_float))
        yield np.ctypeslib.as_array(logits, (len(stretch), model.n_vocab())).copy()


def of_tollgate(path, tokens, threads, vocabulary):
    child = subprocess.Popen([LOGITS, str(path), str(threads)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    child.stdin.write(np.array(tokens, "<u4").tobytes())
    child.stdin.close()
    while stretch := child.stdout.read(4 * vocabulary * STRETCH):
        yield np.frombuffer(stretch, "<i4").reshape(-1, vocabulary).astype("f4") / 2**ACTIVATION_BITS
    assert child.wait() == 0, f"Tollgate refused {path}"


def log_softmax(logits):
    logits = logits - logits.max(1, keepdims=True)
    return logits - np.log(np.exp(logits).sum(1, keepdims=True, dtype="f8")).astype("f4")


def divergence(exact, logits):
    """The KL divergence at each position, in nats. `exact` are log-probabilities."""
    return (np.exp(exact) * (exact - log_softmax(logits))).sum(1, dtype="f8")


def read(path):
    """A file's keys, each with its value and types, and its tensors in float32."""
    reader = gguf.GGUFReader(path)
    keys = {key: (field.contents(), *field.types) for key, field in reader.fields.items() if not key.startswith("GGUF.")}
    return keys, {t.name: np.array(gguf.quants.dequantize(t.data, t.tensor_type), "f4") for t in reader.tensors}


def write(path, keys, tensors, encoding=F32, tensors_per_file=0):
    writer = gguf.GGUFWriter(path, keys["general.architecture"][0], split_max_tensors=tensors_per_file)
    for key, (value, *types) in keys.items():
        if key != "general.architecture":
            writer.add_key_value(key, value, *types)
    for name, tensor in tensors.items():
        own = encoding if tensor.ndim == 2 else F32
        writer.add_tensor(name, gguf.quants.quantize(tensor, own), raw_dtype=own)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
