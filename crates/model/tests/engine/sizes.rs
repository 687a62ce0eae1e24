//! The largest models that people buy fit the machine and its proofs.

use tollgate_model::{Architecture, Experts, Model, Precision, Revision, Shape};
use tollgate_vm::{MAX_PROOF_BYTES, MAX_TOKENS, NodeIndex};

const LLAMA_3_1_8B: Shape = Shape {
    hidden: 14_336,
    kv_heads: 8,
    vocabulary: 128_256,
    context: MAX_TOKENS,
    revision: Revision::LATEST,
    precision: Precision::Blocks,
    ..Shape::LLAMA_2_7B
};
const LLAMA_3_3_70B: Shape =
    Shape { layers: 80, width: 8192, hidden: 28_672, heads: 64, ..LLAMA_3_1_8B };
const QWEN3_30B_A3B: Shape = Shape {
    layers: 48,
    width: 2048,
    hidden: 768,
    kv_heads: 4,
    vocabulary: 151_936,
    architecture: Architecture { head_norms: true, ..Architecture::LLAMA },
    experts: Some(Experts { count: 128, active: 8 }),
    ..LLAMA_3_1_8B
};
const QWEN3_235B_A22B: Shape =
    Shape { layers: 94, width: 4096, hidden: 1536, heads: 64, ..QWEN3_30B_A3B };

#[test]
fn every_step_of_the_largest_models_can_be_proved_at_the_longest_context() {
    for shape in [LLAMA_3_1_8B, LLAMA_3_3_70B, QWEN3_30B_A3B, QWEN3_235B_A22B] {
        for precision in [Precision::Blocks, Precision::Nibbles] {
            let (image, graph) = Model::outline(&Shape { precision, ..shape }).unwrap();
            println!("{:?}: {} bytes", image.depths, image.max_proof_bytes());
            assert!(
                image.max_proof_bytes() <= MAX_PROOF_BYTES && graph.is_valid(MAX_TOKENS as u32)
            );
        }
    }
}

/// The judge derives deadlines from steps, so idle experts must not lengthen them.
#[test]
fn a_mixture_takes_about_the_steps_of_a_dense_model_with_its_active_weights() {
    let steps = |shape: Shape| {
        let (_, graph) = Model::outline(&shape).unwrap();
        (0..graph.nodes_per_position())
            .map(|node| u64::from(graph.steps(NodeIndex(node))))
            .sum::<u64>()
    };
    let dense =
        steps(Shape { experts: None, hidden: QWEN3_30B_A3B.active_hidden(), ..QWEN3_30B_A3B });
    assert!((dense..dense * 3 / 2).contains(&steps(QWEN3_30B_A3B)));
}
