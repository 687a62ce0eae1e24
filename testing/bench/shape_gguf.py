"""shape_gguf.py FORMAT PATH: writes random weights in the shape of `7b-shape`, for llama.cpp to time.

It needs `gguf` from pip. The file has no vocabulary, which llama-bench does without.
"""

import functools
import sys

import gguf
import numpy

LAYERS, WIDTH, HIDDEN, HEADS, VOCABULARY, CONTEXT = 32, 4096, 11_008, 32, 32_000, 8192
DISTINCT_ROWS = 256


def main(format_name, path):
    kind, writer = gguf.GGMLQuantizationType[format_name], gguf.GGUFWriter(path, "llama")
    writer.add_block_count(LAYERS)
    writer.add_embedding_length(WIDTH)
    writer.add_feed_forward_length(HIDDEN)
    writer.add_head_count(HEADS)
    writer.add_vocab_size(VOCABULARY)
    writer.add_context_length(CONTEXT)
    writer.add_layer_norm_rms_eps(1e-5)
    writer.add_tokenizer_model("none")

    @functools.cache
    def weights(rows, columns):
        some = numpy.random.default_rng(0).normal(0, columns**-0.5, (DISTINCT_ROWS, columns))
        return numpy.tile(gguf.quants.quantize(some.astype("f4"), kind), (rows // DISTINCT_ROWS, 1))

    matrices = {"token_embd": (VOCABULARY, WIDTH), "output": (VOCABULARY, WIDTH)}
    norms = ["output_norm"]
    for layer in (f"blk.{index}" for index in range(LAYERS)):
        matrices |= {f"{layer}.attn_{part}": (WIDTH, WIDTH) for part in ["q", "k", "v", "output"]}
        matrices |= {f"{layer}.ffn_{part}": (HIDDEN, WIDTH) for part in ["gate", "up"]}
        matrices[f"{layer}.ffn_down"] = (WIDTH, HIDDEN)
        norms += [f"{layer}.attn_norm", f"{layer}.ffn_norm"]
    for name, shape in matrices.items():
        writer.add_tensor(f"{name}.weight", weights(*shape), raw_dtype=kind)
    for name in norms:
        writer.add_tensor(f"{name}.weight", numpy.ones(WIDTH, "f4"))
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
