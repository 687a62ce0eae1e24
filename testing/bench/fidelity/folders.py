"""folders.py DIR: holds the import of safetensors against transformers, for every family.

transformers saves a seeded model of each kind into DIR, and both programs then score the same tokens.
"""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import torch
import transformers
from safetensors.torch import load_file, save_file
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
GLM = {
    "n_routed_experts": 8,
    "num_experts_per_tok": 6,
    "moe_intermediate_size": 48,
    "n_shared_experts": 2,
    "routed_scaling_factor": 2.5,
    "attention_bias": True,
    "use_qk_norm": True,
}
GPT_OSS = {"num_local_experts": 4, "num_experts_per_tok": 3, "sliding_window": 24, "intermediate_size": 96}
FP8 = {"quant_method": "fp8", "activation_scheme": "dynamic", "weight_block_size": [32, 64]}
VISION = {"hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 1, "num_attention_heads": 1}
QWEN_VISION = {"hidden_size": 32, "intermediate_size": 32, "depth": 1, "num_heads": 1, "out_hidden_size": 128}
AXES = {"rope_type": "default", "rope_theta": 5000.0, "mrope_section": [6, 5, 5], "mrope_interleaved": True}
CASES: dict[str, tuple[str, dict[str, Any]]] = {
    "llama": ("llama", SIZES),
    "llama-3.1": ("llama", SIZES | {"rope_parameters": LLAMA_3, "tie_word_embeddings": True}),
    "mistral": ("mistral", SIZES),
    "qwen2": ("qwen2", SIZES),
    "qwen3-yarn": ("qwen3", SIZES | {"rope_parameters": YARN}),
    "qwen3-vl": ("qwen3_vl", {"text_config": SIZES | {"rope_parameters": AXES}, "vision_config": QWEN_VISION}),
    "mixtral": ("mixtral", SIZES | {"num_local_experts": 4, "num_experts_per_tok": 3}),
    "qwen3-moe": ("qwen3_moe", SIZES | QWEN_EXPERTS),
    "granite": ("granite", SIZES | GRANITE),
    "granite-moe": ("granitemoe", SIZES | GRANITE | {"num_local_experts": 4, "num_experts_per_tok": 3}),
    "granite-shared": (
        "granitemoeshared",
        SIZES | GRANITE | {"num_local_experts": 4, "num_experts_per_tok": 3, "shared_intermediate_size": 300},
    ),
    "glm4-moe": ("glm4_moe", SIZES | GLM),
    "gpt-oss": ("gpt_oss", SIZES | GPT_OSS),
    "qwen3-fp8": ("qwen3", SIZES),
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


def in_fp8(name: str, weights: torch.Tensor) -> dict[str, torch.Tensor]:
    """A projection as Qwen and DeepSeek publish theirs."""
    if not name.endswith("_proj.weight"):
        return {name: weights}
    blocks = weights.unflatten(1, (-1, 64)).unflatten(0, (-1, 32))
    scales = blocks.abs().amax((1, 3), keepdim=True) / 448
    codes = (blocks / scales).reshape(weights.shape).to(torch.float8_e4m3fn)
    return {name: codes, f"{name}_scale_inv": scales[:, 0, :, 0].contiguous()}


def in_mxfp4(name: str, weights: torch.Tensor) -> dict[str, torch.Tensor]:
    """Random codes in place of gpt-oss's experts. Gates are large enough to meet their clamp."""
    if not name.endswith(("experts.gate_up_proj", "experts.down_proj")):
        return {name: weights}
    experts, columns, rows = weights.shape
    least = 122 if "gate" in name else 118
    return {
        f"{name}_blocks": torch.randint(256, (experts, rows, columns // 32, 16), dtype=torch.uint8),
        f"{name}_scales": torch.randint(least, least + 2, (experts, rows, columns // 32), dtype=torch.uint8),
    }


def quantised(folder: Path, model: Any) -> Any:
    """Saves `model` in 8 or 4 bits, and returns what transformers makes of those files."""
    recode, settings = (in_fp8, FP8) if "fp8" in folder.name else (in_mxfp4, {"quant_method": "mxfp4"})
    model.save_pretrained(folder)
    saved = load_file(folder / "model.safetensors")
    tensors = {name: part.clone() for whole in saved.items() for name, part in recode(*whole).items()}
    save_file(tensors, folder / "model.safetensors")
    config = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | {"quantization_config": settings}))
    return transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32).float()


def error(folder: Path, model_type: str, keys: dict[str, Any]) -> float:
    """How far Tollgate's logits are from those of transformers, as a share of their spread."""
    torch.manual_seed(0)
    is_multimodal = "vision_config" in keys
    kind = transformers.AutoModelForImageTextToText if is_multimodal else transformers.AutoModelForCausalLM
    model = kind.from_config(transformers.AutoConfig.for_model(model_type, **keys)).eval()
    # Gains and biases start as constants, which would hide a mix-up among them.
    for name, vector in model.state_dict().items():
        if vector.dim() == 1 or name.endswith("bias"):
            vector += (3 if name.endswith("sinks") else 0.3) * torch.randn_like(vector)
    if folder.name in ["qwen3-fp8", "gpt-oss"]:
        model = quantised(folder, model)
    else:
        model.save_pretrained(folder, max_shard_size="500KB")
    save_tokenizer(folder)
    tokens = torch.randint(20, 256, (1, 200))
    expected = model(tokens).logits[0].numpy()
    words = tokens.numpy().astype("<u4").tobytes()
    output = subprocess.run([LOGITS, f"{folder}+q8", "2"], input=words, stdout=subprocess.PIPE, check=True).stdout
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
