//! Every fast way to a root or a path against the definition, hashed one node at a time.

use proptest::collection::vec;
use proptest::prelude::*;
use tollgate_merkle::{
    Domain, History, LEAF_BYTES, Root, Tree, climb, depth_for, empty, leaf, leaf_at, parent,
    root_of,
};

const DEPTH: u8 = 6;
const LEAVES: usize = 1 << DEPTH;

fn plain_root(bytes: &[u8], depth: u8) -> Root {
    let Some(below) = depth.checked_sub(1) else { return leaf(&leaf_at(bytes, 0)) };
    let (left, right) = bytes.split_at(bytes.len().min(LEAF_BYTES << below));
    parent(&plain_root(left, below), &plain_root(right, below))
}

/// Up to `leaves` leaves' worth: often none or all, and often with whole leaves alike or zero.
fn bytes(leaves: usize) -> impl Strategy<Value = Vec<u8>> {
    let most = leaves * LEAF_BYTES;
    let len = prop_oneof![1 => Just(0), 1 => Just(most), 4 => 0..=most];
    (len, vec(0..3_u8, leaves)).prop_map(|(len, kinds)| {
        (0..len).map(|at| kinds[at / LEAF_BYTES].wrapping_mul(at as u8 | 1)).collect()
    })
}

proptest! {
    #[test]
    fn every_path_of_a_tree_climbs_to_the_plain_root(bytes in bytes(LEAVES), floor in 0..=DEPTH) {
        let (tree, root) = (Tree::new(&bytes, DEPTH, floor), plain_root(&bytes, DEPTH));
        prop_assert_eq!((tree.root(), root_of(&bytes, DEPTH)), (root, root));
        for index in 0..LEAVES {
            prop_assert_eq!(climb(&leaf_at(&bytes, index), index, &tree.path(&bytes, index)), root);
        }
    }

    #[test]
    fn a_prefix_has_the_root_of_its_bytes_alone(bytes in bytes(LEAVES), floor in 0..=DEPTH) {
        let subtree = LEAF_BYTES << floor;
        let counts: Vec<_> = (0..=bytes.len().div_ceil(subtree)).collect();
        let plain = |count: &usize| plain_root(&bytes[..bytes.len().min(count * subtree)], DEPTH);
        let roots = Tree::new(&bytes, DEPTH, floor).prefix_roots(&counts);
        prop_assert_eq!(roots, counts.iter().map(plain).collect::<Vec<_>>());
    }

    #[test]
    fn each_version_in_a_history_has_its_plain_root(
        whole in bytes(LEAVES),
        (floor, start) in (0..=DEPTH, 0..=LEAVES - 9),
        tails in vec(bytes(9), 1..12),
        together in 1..12usize,
    ) {
        let tree = Tree::new(&whole, DEPTH, floor);
        let count = (start * LEAF_BYTES).min(whole.len()) / (LEAF_BYTES << floor);
        let (mut history, prefix) = (History::after(&tree, count), &whole[..(count * LEAF_BYTES) << floor]);

        let versions: Vec<_> = tails.iter().map(|t| [prefix, t].concat()).collect();
        let roots: Vec<_> = versions.iter().map(|bytes| plain_root(bytes, DEPTH)).collect();
        for (tails, roots) in tails.chunks(together).zip(roots.chunks(together)) {
            tails.iter().for_each(|tail| history.record(tail));
            prop_assert_eq!(&History::take_roots([&mut history])[0], roots);
            for (version, root) in roots.iter().enumerate() {
                prop_assert_eq!(&root_of(&[prefix, history.tail_in(version).as_flattened()].concat(), DEPTH), root);
            }
        }
        let (last, root) = (&versions[tails.len() - 1], roots[tails.len() - 1]);
        for index in 0..LEAVES {
            let subtree = prefix.chunks(LEAF_BYTES << floor).nth(index >> floor).unwrap_or_default();
            let path = history.path(index, |level, index| tree.node(subtree, level, index));
            prop_assert_eq!(climb(&leaf_at(last, index), index, &path), root);
        }
    }

    #[test]
    fn hashing_side_by_side_equals_hashing_one_by_one(inputs in vec(any::<[u8; 192]>(), 0..150)) {
        let domain = Domain::new("test");
        let plain: Vec<_> = inputs.iter().map(|input| domain.hash(input)).collect();
        prop_assert_eq!(domain.hash_each(&inputs), plain);
    }

    #[test]
    fn a_root_survives_being_written_down(bytes: [u8; 32]) {
        prop_assert_eq!(Root::from(bytes).to_string().parse(), Ok(Root::from(bytes)));
    }
}

#[test]
fn bytes_of_several_blocks_have_the_plain_root() {
    let bytes: Vec<_> = (0..300_001_u32).map(|at| (at % 251) as u8).collect();
    assert_eq!(depth_for(bytes.len()), 12);
    assert_eq!(root_of(&bytes, 13), plain_root(&bytes, 13));
    assert_eq!(Tree::new(&bytes, 13, 11).root(), plain_root(&bytes, 13));
}

#[test]
fn an_empty_tree_is_a_tree_of_zeros_and_its_root_is_not_zero() {
    for depth in 0..=DEPTH {
        assert_eq!(empty(depth), plain_root(&vec![0; LEAF_BYTES << depth], depth));
        assert_eq!(empty(depth), root_of(&[], depth));
        assert_ne!(empty(depth), Root::from([0; 32]));
    }
}

#[test]
fn an_inner_node_cannot_pass_for_a_leaf() {
    let (left, right) = (leaf(&[1; LEAF_BYTES]), leaf(&[2; LEAF_BYTES]));
    let children = [*left.as_bytes(), *right.as_bytes()].concat();
    assert_ne!(leaf(&leaf_at(&children, 0)), parent(&left, &right));
}

#[test]
fn text_that_is_no_root_is_refused() {
    for text in ["", "00", &"g".repeat(64), &"0".repeat(66), &"é".repeat(32)] {
        assert!(text.parse::<Root>().is_err());
    }
}
