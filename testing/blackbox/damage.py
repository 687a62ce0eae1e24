"""Ways to damage the data directory of a stopped replica. Each takes the directory and a random source, and says what it did."""
import shutil

KINDS = []


def kind(function):
    KINDS.append(function)


def written(data, pattern):
    """The files that match, each with its length less any zeros at the end."""
    files = [(path, len(path.read_bytes().rstrip(b"\0"))) for path in sorted(data.glob(pattern)) if path.is_file()]
    assert any(length for _, length in files), f"{data} has no {pattern}: its layout has changed"
    return [(path, length) for path, length in files if length]


def change(data, pattern, r, size, how):
    path, length = r.choice(written(data, pattern))
    with open(path, "r+b") as file:
        at = file.seek(r.randrange(length) // size * size)
        old = file.read(size)
        file.seek(at)
        file.write(how(old))
    return f"{path.relative_to(data)} at byte {at} of {length}"


def flip(data, pattern, r):
    return "a bit of " + change(data, pattern, r, 1, lambda old: bytes([old[0] ^ 1 << r.randrange(8)]))


@kind
def lose_a_table(data, r):
    folder = r.choice(sorted(written(data, "state/*/keyspaces/*/tables/*"), key=lambda file: file[1])[-3:])[0].parents[1]
    shutil.rmtree(folder)
    return f"all of {folder.relative_to(data)}"


@kind
def zero_the_journal(data, r):
    return "a sector of " + change(data, "state/*/*.jnl", r, 512, lambda old: bytes(len(old)))


@kind
def flip_a_list_of_files(data, r):
    return flip(data, "state/*/keyspaces/[1-9]*/v[1-9]*", r)


@kind
def flip_a_table(data, r):
    return flip(data, "state/*/keyspaces/[1-9]*/tables/*", r)


@kind
def flip_the_log(data, r):
    return flip(data, "log/*.wal", r)


@kind
def cut_the_log(data, r):
    path, length = written(data, "log/*.wal")[-1]
    path.write_bytes(path.read_bytes()[:length // 2])
    return f"the second half of {path.relative_to(data)}"
