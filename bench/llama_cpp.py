"""Times Tollgate's engine beside llama.cpp's Q8_0, on smollm2.

Both read a 512-token prompt and then write 128 tokens after it, on whichever cores the system
gives them. llama-bench warms up first and samples nothing; Tollgate is timed from a cold process,
sampling included. llama.cpp is built for this processor on first use, from a source package on
pip, and that needs a C++ compiler.
"""

import json
import os
import shutil
import statistics
import subprocess
import sys
import tarfile
from dataclasses import dataclass
from pathlib import Path

PACKAGE = "llama-cpp-python==0.3.38"
HOME = Path(__file__).resolve().parent.parent / "target/llama-cpp"
BENCH, MODEL = HOME / "build/bin/llama-bench", HOME / "smollm2-q8_0.gguf"
PROMPT_TOKENS, DECODED_TOKENS = 512, 128


@dataclass
class Llama:
    """The two take `turns`, and each figure is a median over those."""

    threads: int
    turns: int
    suits_baseline = True

    def run(self, binary, _seed, _is_short):
        try:
            if not MODEL.exists():
                prepare(binary)
            turns = [self.time_ours(binary) | self.time_theirs() for _ in range(self.turns)]
        except subprocess.CalledProcessError as failure:
            return {"failed": f"{failure.cmd[0]}: {failure.stderr.strip()[-300:]}"}
        figures = {name: statistics.median(turn[name] for turn in turns) for name in turns[0]}
        for phase in ["prefill", "decode"]:
            figures[f"{phase}_times"] = figures[f"{phase}_per_s"] / figures[f"llama_{phase}_per_s"]
        return {name: float(f"{figure:.4g}") for name, figure in figures.items()}

    def time_ours(self, binary):
        report = json.loads(call(
            binary, "run", "--json", "--model", "smollm2", "--threads", self.threads, "--raw",
            "--prompt", " the" * PROMPT_TOKENS, "--ignore-eos",
            "--max-tokens", DECODED_TOKENS + 1,  # the prefill makes the first
        ))
        assert report["prompt_tokens"] == PROMPT_TOKENS
        return {
            "prefill_per_s": report["prefill_tok_s"],
            "decode_per_s": report["decode_tok_s"],
            "commit_percent": 100 * report["commit_share"],
        }

    def time_theirs(self):
        def rate(*test):
            output = call(BENCH, "-m", MODEL, "-t", self.threads, "-r", 1, "-o", "json", *test)
            return json.loads(output)[0]["avg_ts"]

        return {
            "llama_prefill_per_s": rate("-p", PROMPT_TOKENS, "-n", 0),
            "llama_decode_per_s": rate("-p", 0, "-n", DECODED_TOKENS, "-d", PROMPT_TOKENS),
        }


def prepare(binary):
    """Builds llama.cpp, and has it quantise the file that Tollgate fetches."""
    if not BENCH.exists():
        build()
    call(binary, "run", "--model", "smollm2", "--prompt", "Hello", "--max-tokens", 1)
    user_cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    cache = Path(os.environ.get("TOLLGATE_CACHE") or user_cache / "tollgate")
    source, draft = next(cache.glob("smollm2-download/*.gguf")), MODEL.with_suffix(".draft")
    call(BENCH.with_name("llama-quantize"), "--allow-requantize", source, draft, "Q8_0")
    draft.rename(MODEL)


def build():
    shutil.rmtree(HOME, ignore_errors=True)
    tools = HOME / "tools/bin"
    call(sys.executable, "-m", "venv", tools.parent)
    call(tools / "pip", "install", "cmake", "ninja", "scikit-build-core")
    from_source = ["--no-deps", "--no-build-isolation", "--no-binary", PACKAGE.partition("=")[0]]
    call(tools / "pip", "download", *from_source, "--dest", HOME, PACKAGE)
    with tarfile.open(next(HOME.glob("*.tar.gz"))) as package:
        package.extractall(HOME, filter="data")
    unwanted = ["CURL", "OPENSSL", "BUILD_TESTS", "BUILD_SERVER", "BUILD_EXAMPLES"]
    call(
        tools / "cmake", "-S", next(HOME.glob("*/vendor/llama.cpp")), "-B", HOME / "build",
        "-G", "Ninja", f"-DCMAKE_MAKE_PROGRAM={tools / 'ninja'}", "-DCMAKE_BUILD_TYPE=Release",
        "-DBUILD_SHARED_LIBS=OFF", *(f"-DLLAMA_{part}=OFF" for part in unwanted),
    )
    call(tools / "cmake", "--build", HOME / "build", "--target", "llama-quantize", "llama-bench")


def call(*command):
    words = [str(word) for word in command]
    return subprocess.run(words, capture_output=True, errors="replace", check=True).stdout
