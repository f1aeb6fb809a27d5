//! Makes the variants of enums and errors visible to type checkers, small calls quicker, and
//! cancelled ones and forks safe.

use regex_lite::Captures;

use crate::{pattern, replace_each};

const INTERFACE: &str = "# Public interface members begin here.";

/// The records that listings.py decodes by hand, with the converter of each field.
const LISTED: [(&str, &str); 3] = [
    ("Entry", "key=TypeKey versions=SequenceTypeVersion more=Boolean"),
    ("Key", "name=String context=String"),
    (
        "Version",
        "save=TypeSaveId bytes=UInt64 state=TypeSaveState device=TypePeerKey device_name=String \
         saved_s=OptionalUInt64 may_be_outdated=Boolean",
    ),
];

pub fn amend(code: &str) -> String {
    let code = quicken(&type_errors(&type_enums(&end_cancelled_uploads(&count_bytes(code)))));
    confirm_stores(&quicken_listings(&own_handles(&give_value_methods(&code))))
}

/// The app's `store` returns nothing, and Rust is told that it has returned.
fn confirm_stores(code: &str) -> String {
    let changes = [
        ("def store(self, blob: bytes) -> bool:", "def store(self, blob: bytes) -> None:"),
        ("[0] = _UniffiFfiConverterBoolean.lower(v)", "[0] = 1"),
    ];
    replace_each(code, &changes)
}

/// UniFFI calls records and variants dataclasses, but declares no fields. `dataclasses.replace`
/// would then reset each field that has a default. They get the methods in records.py instead.
fn give_value_methods(code: &str) -> String {
    let code = pattern(r"(?m)^( *)@dataclass\n").replace_all(code, "${1}@_uniffi_by_value\n");
    let (helpers, interface) = code.split_once(INTERFACE).expect("UniFFI marks its interface");
    [helpers, include_str!("records.py"), "\n\n", INTERFACE, interface].concat()
}

/// UniFFI's objects hold a bare address, which each copy would free. They get the `_UniffiHandle` of calls.py.
fn own_handles(code: &str) -> String {
    let object = pattern(concat!(
        r"(?s)    def __del__\(self\):\n        # In case of partial[^(]*\([^(]*",
        r"\(_UniffiLib\.uniffi_kinfold_ffi_fn_free_(\w+), handle\).*?inst\._handle = handle\n",
    ));
    let owned = r#"    def _uniffi_clone_handle(self):
        return self._handle.clone("$1")

    # Python puts the class's name in this one, so that no method takes another class's object for `self`.
    __clone_handle = _uniffi_clone_handle

    @classmethod
    def _uniffi_make_instance(cls, handle):
        inst = cls.__new__(cls)
        inst._handle = _UniffiHandle("$1", handle)
"#;
    assert!(object.is_match(code), "UniFFI's Python has changed");
    let code = object.replace_all(code, owned);
    assert!(
        !code.contains("(_UniffiLib.uniffi_kinfold_ffi_fn_free_"),
        "an object has a bare address"
    );
    code.replace("_handle: ctypes.c_uint64", "_handle: _UniffiHandle")
        .replace("self._uniffi_clone_handle()", "self.__clone_handle()")
}

/// Appends quicker readers, and fails if the records are no longer what those expect.
fn quicken_listings(code: &str) -> String {
    for (record, fields) in LISTED {
        let read = |field: &str| field.replace('=', "=_UniffiFfiConverter") + r"\.read\(buf\),\s+";
        let reader =
            format!(r"return {record}\(\s+{}\)", String::from_iter(fields.split(' ').map(read)));
        assert!(pattern(&reader).is_match(code), "{record} has changed, so change listings.py");
    }
    [code, "\n\n", include_str!("listings.py")].concat()
}

/// UniFFI takes any buffer for bytes, but counts its items, which may be wider.
fn count_bytes(code: &str) -> String {
    let items = "buf.write_i32(len(value))\n        buf.write(value)";
    assert!(code.contains(items), "UniFFI's Python has changed");
    code.replace(items, "buf.write_i32(memoryview(value).nbytes)\n        buf.write(value)")
}

/// Rust never hears of a `write` that is cancelled before its first poll.
fn end_cancelled_uploads(code: &str) -> String {
    let write = "    async def write(";
    let (before, upload) = code.split_once("class Upload(").expect("UniFFI's Python has changed");
    assert!(upload.contains(write), "UniFFI's Python has changed");
    let guarded = upload.replacen(write, &format!("    @_uniffi_ends_upload\n{write}"), 1);
    format!("{before}class Upload({guarded}")
}

/// Puts quicker helpers after UniFFI's own, and before the first code that uses them.
fn quicken(code: &str) -> String {
    let (helpers, interface) = code.split_once(INTERFACE).expect("UniFFI marks its interface");
    [helpers, include_str!("calls.py"), "\n\n", INTERFACE, interface].concat()
}

/// UniFFI declares `Event.CHANGED` as a bare `type` and assigns its class later. This declares
/// each as the class that it is assigned.
fn type_enums(code: &str) -> String {
    let mut typed = code.to_owned();
    // Declarations and assignments come in the same order, so a repeated name finds its own.
    for assignment in pattern(r"(?m)^\w+\.(\w+) = (UniffiEnumVariant\w+)$").captures_iter(code) {
        let (_, [variant, class]) = assignment.extract();
        let untyped = format!(" {variant}: type = None # type: ignore");
        typed = typed.replacen(&untyped, &format!(" {variant}: typing.ClassVar[type[{class}]]"), 1);
    }
    typed
}

/// UniFFI defines each error class twice, and type checkers take the first, which has no variants.
/// This hides the first from them.
fn type_errors(code: &str) -> String {
    let both =
        r"(?ms)^(class (\w+Error)\(Exception\):\n    [^#]*?^_UniffiTemp\w+ = \w+)\n\nclass \w+:";
    let hide_first = |found: &Captures| {
        let (first, name) = (found[1].replace('\n', "\n    "), &found[2]);
        format!(
            "if typing.TYPE_CHECKING:\n    _UniffiTemp{name}: typing.TypeAlias = {name}\n\
             else:\n    {first}\n\nclass {name}(Exception):"
        )
    };
    let code = pattern(both).replace_all(code, hide_first);
    code.replace("def __init__(self):", "def __init__(self) -> None:")
}
