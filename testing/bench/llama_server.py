#!/usr/bin/env python3
"""Answers a second through HTTP: a whole market of Tollgate's, and then llama.cpp's server, on the same cores.

    llama_server.py FOLDER CORES [ANSWERS]

FOLDER has the safetensors of a Llama with SmolLM's tokenizer, and CORES is a list such as 0,1,2,3. Sixteen buyers
buy streamed answers of 256 + 64 tokens, each with a new prompt. Tollgate's five replicas and its gateway share the
seller's cores, and there is no watcher. Each call is one turn, and ANSWERS = 0 only prepares the files.
It needs the Python packages numpy and gguf, and what `llama_cpp.py` needs to build llama.cpp.
"""

import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import gguf
import numpy as np
from llama_cpp import BENCH, BOUND_THREADS, FORMATS, HOME, build, call

TOLLGATE = os.environ.get("TOLLGATE", str(Path(__file__).resolve().parents[2] / "target/release/tollgate"))
SUFFIXES = os.environ.get("SUFFIXES", "+a8").split(",")
BUYERS = 16
PROMPT_TOKENS = 256
OUTPUT_TOKENS = 64


def tensors(folder: Path) -> Iterator[tuple[str, Any]]:
    """Each tensor in float32, from one file in BF16."""
    file = np.memmap(folder / "model.safetensors", "u1", "r")
    data = 8 + int.from_bytes(file[:8], "little")
    for name, entry in json.loads(bytes(file[8:data])).items():
        if name != "__metadata__":
            start, end = entry["data_offsets"]
            halves = np.frombuffer(file[data + start : data + end], "<u2")
            yield name, (halves.astype("<u4") << 16).view("<f4").reshape(entry["shape"])


def convert(folder: Path, path: Path) -> None:
    config = json.loads((folder / "config.json").read_text())
    head_size = config["hidden_size"] // config["num_attention_heads"]
    writer = gguf.GGUFWriter(path, "llama")
    for key, name in [
        ("num_hidden_layers", "block_count"),
        ("hidden_size", "embedding_length"),
        ("intermediate_size", "feed_forward_length"),
        ("max_position_embeddings", "context_length"),
        ("num_attention_heads", "attention.head_count"),
        ("num_key_value_heads", "attention.head_count_kv"),
    ]:
        writer.add_uint32(f"llama.{name}", config[key])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(config["rope_theta"])
    vocabulary = json.loads((folder / "tokenizer.json").read_text())["model"]["vocab"]
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(sorted(vocabulary, key=vocabulary.get))
    gguf.SpecialVocab(folder, load_merges=True).add_to_gguf(writer, quiet=True)
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    for name, saved in tensors(folder):
        is_rotated = name.endswith(("q_proj.weight", "k_proj.weight"))
        paired = saved.reshape(-1, 2, head_size // 2, saved.shape[-1]).swapaxes(1, 2) if is_rotated else saved
        tensor = paired.reshape(saved.shape).astype("f2" if saved.ndim == 2 else "f4")
        writer.add_tensor(names.get_name(name, try_suffixes=[".weight"]), tensor)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def quantised(folder: Path, encoding: str) -> Path:
    path, halves = HOME / f"{folder.name}-{encoding}.gguf", HOME / f"{folder.name}-F16.gguf"
    if not BENCH.exists():
        build()
    if not halves.exists():
        convert(folder, halves)
    if not path.exists():
        call(BENCH.with_name("llama-quantize"), halves, path, encoding)
    return path


@contextmanager
def serving(cores: str, command: list[Any], ready: Callable[[], Any], variables: dict[str, str]) -> Iterator[Any]:
    """Runs a server, and gives what `ready` returns once that stops failing."""
    words = ["taskset", "-c", cores, *map(str, command)]
    server = subprocess.Popen(words, env=os.environ | variables, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while server.poll() is None:
            try:
                found = ready()
            except OSError:
                time.sleep(0.2)
            else:
                yield found
                return
        sys.exit(f"{' '.join(words)} ended before it was ready")
    finally:
        server.terminate()
        server.wait()


def rate(url: str, key: str, fields: dict[str, Any], answers: int) -> float:
    """Buys two answers to warm up, and then times the rest. Each must be whole."""

    def buy(_: int) -> None:
        prompt = [random.randrange(300, 40_000) for _ in range(PROMPT_TOKENS)]
        body = {"prompt": prompt, "max_tokens": OUTPUT_TOKENS, "ignore_eos": True, "temperature": 1, "top_p": 0.95}
        body |= {"stream": True, "stream_options": {"include_usage": True}, **fields}
        headers = {"Authorization": f"Bearer {key}", "Idempotency-Key": str(uuid.uuid4())}
        headers["Content-Type"] = "application/json"
        request = urllib.request.Request(f"{url}/completions", json.dumps(body).encode(), headers)
        with urllib.request.urlopen(request) as reply:
            events = [json.loads(line.removeprefix(b"data: ")) for line in reply if line.startswith(b"data: {")]
        assert [it["usage"]["completion_tokens"] for it in events if it.get("usage")] == [OUTPUT_TOKENS], events[-1]

    with ThreadPoolExecutor(BUYERS) as buyers:
        list(buyers.map(buy, range(2)))
        start = time.monotonic()
        list(buyers.map(buy, range(answers)))
    return answers / (time.monotonic() - start)


def of_market(model: str, cores: str, answers: int) -> float:
    with tempfile.TemporaryDirectory() as directory:
        roster = Path(directory) / "cluster.json"
        command = [TOLLGATE, "up", "--dir", directory, "--port", 0, "--model", model, "--watchers", 0]
        with serving(cores, [*command, "--challenge-window", "1h"], lambda: json.loads(roster.read_text()), {}) as up:
            return rate(up["gateway"], up["api_key"], {"model": up["model"]}, answers)


def of_llama_server(path: Path, cores: str, answers: int) -> float:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    url, threads = f"http://127.0.0.1:{port}", len(cores.split(","))
    command = [BENCH.with_name("llama-server"), "-m", path, "-t", threads, "-tb", threads, "-np", BUYERS, "-c", 8192]
    command += ["--host", "127.0.0.1", "--port", port, "--cache-ram", 0]
    with serving(cores, command, lambda: urllib.request.urlopen(f"{url}/health").close(), BOUND_THREADS):
        return rate(f"{url}/v1", "none", {"cache_prompt": False}, answers)


def main() -> None:
    folder, cores = Path(sys.argv[1]).resolve(), sys.argv[2]
    answers = int(sys.argv[3]) if len(sys.argv) > 3 else 32
    files = {encoding: quantised(folder, encoding) for encoding in FORMATS}
    for suffix in SUFFIXES:
        call(TOLLGATE, "run", "--model", f"{folder}{suffix}", "--prompt", "Hello", "--max-tokens", 1)
    if answers:
        rates = {f"Tollgate{suffix}": of_market(f"{folder}{suffix}", cores, answers) for suffix in SUFFIXES}
        rates |= {encoding: of_llama_server(path, cores, answers) for encoding, path in files.items()}
        print(folder.name, ", ".join(f"{who} {figure:.3f}" for who, figure in rates.items()))


if __name__ == "__main__":
    main()
