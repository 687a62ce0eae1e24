"""folders.py DIR: holds the import of safetensors against transformers, for every family.

transformers saves a seeded model of each kind into DIR, and both programs then score the same tokens.
"""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import torch
import transformers
from tokenizers import Tokenizer, models, pre_tokenizers

LOGITS = Path(__file__).parents[3] / "target/debug/examples/logits"
ACTIVATION_BITS = 14
# The error's share of the logits' spread. Weights of 8 bits account for a few hundredths.
MOST_ERROR = 0.06
SIZES = {
    "vocab_size": 288,
    "hidden_size": 128,
    "intermediate_size": 256,
    "num_hidden_layers": 3,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "head_dim": 32,
    "max_position_embeddings": 512,
    "initializer_range": 0.1,
    "eos_token_id": 2,
}
STRETCH = {"rope_theta": 5000.0, "factor": 8.0, "original_max_position_embeddings": 64}
LLAMA_3 = STRETCH | {"rope_type": "llama3", "low_freq_factor": 1.0, "high_freq_factor": 4.0}
YARN = STRETCH | {"rope_type": "yarn"}
MINISTRAL = {"rope_parameters": YARN | {"mscale": 1.0, "mscale_all_dim": 1.0, "llama_4_scaling_beta": 0.0}}
GEMMA = {
    "sliding_window": 24,
    "sliding_window_pattern": 2,
    "query_pre_attn_scalar": 20,
    "rope_scaling": {"rope_type": "linear", "factor": 8.0},
}
QWEN_EXPERTS = {"num_experts": 8, "num_experts_per_tok": 6, "moe_intermediate_size": 96, "norm_topk_prob": True}
GRANITE = {
    "attention_multiplier": 0.1,
    "embedding_multiplier": 12.0,
    "residual_multiplier": 0.22,
    "logits_scaling": 6.0,
}
VISION = {"hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 1, "num_attention_heads": 1}
CASES: dict[str, tuple[str, dict[str, Any]]] = {
    "llama": ("llama", SIZES),
    "llama-3.1": ("llama", SIZES | {"rope_parameters": LLAMA_3, "tie_word_embeddings": True}),
    "mistral": ("mistral", SIZES),
    "qwen2": ("qwen2", SIZES),
    "qwen3-yarn": ("qwen3", SIZES | {"rope_parameters": YARN}),
    "mixtral": ("mixtral", SIZES | {"num_local_experts": 4, "num_experts_per_tok": 3}),
    "qwen3-moe": ("qwen3_moe", SIZES | QWEN_EXPERTS),
    "granite": ("granite", SIZES | GRANITE),
    "granite-moe": ("granitemoe", SIZES | GRANITE | {"num_local_experts": 4, "num_experts_per_tok": 3}),
    "gemma3-text": ("gemma3_text", SIZES | GEMMA),
    "gemma3": ("gemma3", {"text_config": SIZES | GEMMA, "vision_config": VISION}),
    "ministral3": ("ministral3", SIZES | MINISTRAL),
    "mistral3": (
        "mistral3",
        {"text_config": SIZES | MINISTRAL | {"model_type": "ministral3"}, "vision_config": VISION},
    ),
}


def save_tokenizer(folder: Path) -> None:
    """Writes a tokenizer that has a token for each byte."""
    alphabet = sorted(pre_tokenizers.ByteLevel.alphabet())
    tokenizer = Tokenizer(models.BPE({text: token for token, text in enumerate(alphabet)}, []))
    steps = [pre_tokenizers.Digits(True), pre_tokenizers.ByteLevel(add_prefix_space=False)]
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(steps)
    tokenizer.save(str(folder / "tokenizer.json"))


def error(folder: Path, model_type: str, keys: dict[str, Any]) -> float:
    """How far Tollgate's logits are from those of transformers, as a share of their spread."""
    torch.manual_seed(0)
    is_multimodal = "vision_config" in keys
    kind = transformers.AutoModelForImageTextToText if is_multimodal else transformers.AutoModelForCausalLM
    model = kind.from_config(transformers.AutoConfig.for_model(model_type, **keys)).eval()
    # Gains and biases start as constants, which would hide a mix-up among them.
    for vector in (it for it in model.parameters() if it.dim() == 1):
        vector += 0.3 * torch.randn_like(vector)
    model.save_pretrained(folder, max_shard_size="500KB")
    save_tokenizer(folder)
    tokens = torch.randint(20, 256, (1, 200))
    expected = model(tokens).logits[0].numpy()
    words = tokens.numpy().astype("<u4").tobytes()
    output = subprocess.run([LOGITS, folder, "2"], input=words, stdout=subprocess.PIPE, check=True).stdout
    found = np.frombuffer(output, "<i4").reshape(expected.shape) / 2**ACTIVATION_BITS
    return float((found - expected).std() / expected.std())


def main() -> None:
    torch.set_grad_enabled(False)
    errors = {name: error(Path(sys.argv[1]) / name, *case) for name, case in CASES.items()}
    for name, share in errors.items():
        print(f"{name:12} {share:.4f}")
    sys.exit(max(errors.values()) > MOST_ERROR)


if __name__ == "__main__":
    main()
