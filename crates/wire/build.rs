//! Compiles the .proto files in Rust, so that building needs no `protoc`.

use protox::prost_reflect::{DescriptorPool, FieldDescriptor, Kind, MessageDescriptor};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = protox::compile(["tollgate/v1/judge.proto", "tollgate/v1/sale.proto"], ["proto"])?;
    let messages = DescriptorPool::from_file_descriptor_set(files.clone())?;
    let layouts = String::from_iter(messages.all_messages().map(|message| layout(&message)));
    std::fs::write(std::env::var("OUT_DIR")? + "/layouts.rs", layouts)?;
    let config = tonic_prost_build::configure().build_server(false).bytes(".");
    Ok(config.compile_fds(files)?)
}

/// An implementation of `footprint::Layout`. It is generated so that no new list can be left out.
fn layout(message: &MessageDescriptor) -> String {
    let entry = |it: FieldDescriptor| Some(format!("({}, {}),", it.number(), field(&it)?));
    let entries = String::from_iter(message.fields().filter_map(entry));
    let path = path(message);
    format!("impl Layout for {path} {{ const FIELDS: &[(u32, Field)] = &[{entries}]; }}\n")
}

fn field(field: &FieldDescriptor) -> Option<String> {
    Some(match (field.kind(), field.is_list()) {
        (Kind::Message(inner), false) => format!("Field::message::<{}>()", path(&inner)),
        (Kind::Message(inner), true) => format!("Field::messages::<{}>()", path(&inner)),
        (_, false) => return None,
        (Kind::Bytes | Kind::String, true) => "Field::STRINGS".to_owned(),
        (Kind::Uint32, true) => "Field::Numbers { each_bytes: 4 }".to_owned(),
        (_, true) => "Field::Numbers { each_bytes: 8 }".to_owned(),
    })
}

/// Prost puts a nested message in a module that has its parent's name in snake case.
fn path(message: &MessageDescriptor) -> String {
    let Some(parent) = message.parent_message() else {
        return format!("proto::{}", message.name());
    };
    let mut module = String::new();
    for letter in parent.name().chars() {
        module.extend(letter.is_uppercase().then_some('_'));
        module.push(letter.to_ascii_lowercase());
    }
    format!("proto::{}::{}", &module[1..], message.name())
}
