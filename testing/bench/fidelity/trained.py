"""How far a trained Llama or Granite is from float32, beside llama.cpp's encodings. See README.md.

    trained.py FOLDER DIRECTORY [TOKENS] [--biases] [--all]

Float32 is `transformers`. It fails unless each KL divergence of `+q8` is at most twice Q8_0's.
With --biases, a Llama gets biases as large as Qwen's. With --all, it also tries the default, `+rows`, `+q4` and Q4_0.
"""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import gguf
import numpy as np
import torch
import transformers
from engines import F16, F32, ROOT, divergence, log_softmax, of_llama, of_tollgate
from safetensors.torch import load_file, save_file

THREADS = 4
# No model has seen these, and no choice in the import was made on them.
COMMIT = "81b9cd0"
CHAT = [
    "Why does bread rise?",
    "Yeast feeds on the sugars in the dough and gives off carbon dioxide. Gluten traps the gas, so the dough swells.",
    "Write a Python function that counts the vowels in a string.",
    "```python\ndef vowels(text):\n    return sum(letter in 'aeiou' for letter in text.lower())\n```",
    "A train covers 180 km in two and a half hours. How fast is it?",
    "Divide the distance by the time: 180 / 2.5 = 72. The train goes at 72 km/h on average.",
    "Draft a short note to my landlord about a leaking tap.",
    "Dear Ms. Okafor,\n\nThe kitchen tap has dripped since Monday. "
    "Could you send a plumber this week?\n\nThank you, Sam",
]
NAMES = {
    "input_layernorm": "attn_norm",
    "post_attention_layernorm": "ffn_norm",
    "self_attn.o_proj": "attn_output",
    "block_sparse_moe.router.layer": "ffn_gate_inp",
    "block_sparse_moe.output_linear": "ffn_down_exps",
    "model.embed_tokens": "token_embd",
    "model.norm": "output_norm",
    "model.layers": "blk",
    "lm_head": "output",
    "self_attn.": "attn_",
    "mlp.": "ffn_",
    "_proj": "",
}
COUNTS = {
    "num_hidden_layers": "block_count",
    "max_position_embeddings": "context_length",
    "hidden_size": "embedding_length",
    "intermediate_size": "feed_forward_length",
    "num_attention_heads": "attention.head_count",
    "num_key_value_heads": "attention.head_count_kv",
    "num_local_experts": "expert_count",
    "num_experts_per_tok": "expert_used_count",
    "vocab_size": "vocab_size",
}
FLOATS = {
    "rms_norm_eps": "attention.layer_norm_rms_epsilon",
    "rope_theta": "rope.freq_base",
    "attention_multiplier": "attention.scale",
    "embedding_multiplier": "embedding_scale",
    "residual_multiplier": "residual_scale",
    "logits_scaling": "logit_scale",
}


def texts(tokenizer: Any) -> dict[str, str]:
    def show(path: str) -> str:
        return subprocess.check_output(["git", "-C", ROOT, "show", f"{COMMIT}:{path}"], text=True)

    turns = [*CHAT, "Explain how a dispute over a model's answer could be settled.", show("ARCHITECTURE.md")]
    messages = [{"role": ["user", "assistant"][i % 2], "content": text} for i, text in enumerate(turns)]
    chat = tokenizer.apply_chat_template(messages, tokenize=False)
    return {"prose": show("README.md"), "code": show("crates/vm/src/proof.rs"), "chat": chat}


def with_biases(source: Path, folder: Path) -> Path:
    """Saves a Llama as a Qwen 2. Its keys get huge biases where RoPE turns slowest."""
    if (folder / "config.json").exists():
        return folder
    folder.mkdir(exist_ok=True)
    config, tensors = json.loads((source / "config.json").read_text()), load_file(source / "model.safetensors")
    size = config["hidden_size"] // config["num_attention_heads"]
    torch.manual_seed(0)
    for name in sorted(name for name in tensors if name.split(".")[-2] in ["q_proj", "k_proj", "v_proj"]):
        bias = 0.02 * torch.randn(len(tensors[name]) // size, size)
        if "k_proj" in name:
            bias[:, [size // 2 - 1, size - 1]] = 100 * torch.randn(len(bias), 2)
        tensors[name.replace("weight", "bias")] = bias.flatten()
    save_file(tensors, folder / "model.safetensors")
    for path in source.glob("*token*.json"):
        (folder / path.name).write_bytes(path.read_bytes())
    (folder / "config.json").write_text(
        json.dumps(config | {"model_type": "qwen2", "architectures": ["Qwen2ForCausalLM"]})
    )
    return folder


def gguf_tensors(folder: Path, config: dict[str, Any]) -> Any:
    size = config["hidden_size"] // config["num_attention_heads"]
    for saved_name, saved in load_file(folder / "model.safetensors").items():
        name, tensor = saved_name, saved.float().numpy()
        for old, new in NAMES.items():
            name = name.replace(old, new)
        if config["model_type"] != "qwen2" and name.endswith(("attn_q.weight", "attn_k.weight")):
            tensor = tensor.reshape(-1, 2, size // 2, tensor.shape[1]).swapaxes(1, 2).reshape(tensor.shape)
        if "input_linear" in name:
            for kind, half in zip(["gate", "up"], np.split(tensor, 2, axis=1), strict=True):
                yield name.replace("block_sparse_moe.input_linear", f"ffn_{kind}_exps"), half.copy()
        else:
            yield name, tensor


def as_gguf(folder: Path, directory: Path, encoding: str) -> Path:
    """Converts the model, without its tokenizer. Routers stay in float32, and the embedding has 8 bits."""
    path = directory / f"{folder.name}-{encoding}.gguf"
    if path.exists():
        return path
    config = json.loads((folder / "config.json").read_text())
    family = config["model_type"]
    writer = gguf.GGUFWriter(path, family)
    writer.add_tokenizer_model("none")
    for keys, add in [(COUNTS, writer.add_uint32), (FLOATS, writer.add_float32)]:
        for key in keys.keys() & config.keys():
            add(f"{family}.{keys[key]}", config[key])
    for name, tensor in gguf_tensors(folder, config):
        own = gguf.GGMLQuantizationType[encoding if name.startswith("blk") else "Q8_0"]
        own = F32 if tensor.ndim == 1 or "gate_inp" in name else own
        writer.add_tensor(name, gguf.quants.quantize(tensor, own), raw_dtype=own)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return path


def main() -> None:
    arguments = [word for word in sys.argv[1:] if not word.startswith("--")]
    folder, directory = Path(arguments[0]), Path(arguments[1])
    length = int(arguments[2]) if len(arguments) > 2 else 1024
    tokenizer = transformers.AutoTokenizer.from_pretrained(folder)
    if "--biases" in sys.argv:
        folder = with_biases(folder, directory / f"{folder.name}-biases")
    is_all = "--all" in sys.argv
    suffixes, encodings = (["+q8", "", "+rows", "+q4"], ["Q8_0", "Q4_0"]) if is_all else (["+q8"], ["Q8_0"])
    torch.set_grad_enabled(False)
    torch.set_num_threads(THREADS)
    samples = {name: tokenizer(text).input_ids[:length] for name, text in texts(tokenizer).items()}
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    exact = {name: log_softmax(model(torch.tensor([tokens])).logits[0].numpy()) for name, tokens in samples.items()}
    del model
    is_met = True
    for name, tokens in samples.items():
        vocabulary = exact[name].shape[1]
        engines = {f"Tollgate{end}": of_tollgate(f"{folder}{end}", tokens, THREADS, vocabulary) for end in suffixes}
        engines |= {kind: of_llama(as_gguf(folder, directory, kind), tokens, THREADS, F16) for kind in encodings}
        found = {who: divergence(exact[name], np.concatenate(list(logits))).mean() for who, logits in engines.items()}
        is_met &= found["Tollgate+q8"] <= 2 * found["Q8_0"]
        perplexity = np.exp(-exact[name][range(len(tokens) - 1), tokens[1:]].mean())
        figures = ", ".join(f"{who} {figure:.5f}" for who, figure in found.items())
        print(
            f"{folder.name}, {len(tokens)} tokens of {name} at a perplexity of {perplexity:.1f}: {figures}", flush=True
        )
    sys.exit(not is_met)


if __name__ == "__main__":
    main()
