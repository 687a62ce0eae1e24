"""tokens.py FOLDER...: holds the tokenizer of each model's folder against Hugging Face's `tokenizers`."""

import itertools
import json
import subprocess
import sys
from pathlib import Path

from tokenizers import Tokenizer

ROOT = Path(__file__).parents[3]
CASES = ROOT / "crates/model-import/src/tokenizer/references/cases.json"


def differences(folder: str) -> int:
    """Tries every string of three awkward fragments, and counts those that are encoded or decoded otherwise."""
    reference = Tokenizer.from_file(f"{folder}/tokenizer.json")
    added = [token.content for token in reference.get_added_tokens_decoder().values()]
    fragments = json.loads(CASES.read_text())["fragments"] + added[1:3]
    texts = ["".join(parts) for parts in itertools.product(fragments, repeat=3)]
    command = [f"{ROOT}/target/debug/examples/tokens", folder]
    output = subprocess.run(command, input=json.dumps(texts).encode(), stdout=subprocess.PIPE, check=True).stdout
    # Some decoders drop the space that their encoder has added.
    count = sum(
        tokens != expected.ids or text.lstrip(" ") != reference.decode(tokens).lstrip(" ")
        for expected, (tokens, text) in zip(reference.encode_batch(texts), json.loads(output), strict=True)
    )
    print(f"{folder}: {count} of {len(texts)} texts differ")
    return count


if __name__ == "__main__":
    sys.exit(sum(map(differences, sys.argv[1:])) > 0)
