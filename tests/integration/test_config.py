"""`evac run` with files written by an operator."""

import re
import socket

from harness.programs import REPOSITORY_ROOT, run_evac


def test_documented_role_files_are_valid(tmp_path):
    manual = (REPOSITORY_ROOT / "docs/reference/configuration.md").read_text()
    examples = re.findall(r"```toml\n(role = .*?)```", manual, re.DOTALL)
    assert len(examples) >= 4
    for example in examples:
        (tmp_path / "role.toml").write_text(example)
        assert "is valid" in run_evac("run", "--check", tmp_path / "role.toml").stdout


def test_error_names_file_line_and_key_and_creates_nothing(tmp_path):
    path = tmp_path / "gateway.toml"
    path.write_text('role = "gateway"\nname = "g"\ndata_directory = "data"\nlisen = "a:1"\n')
    result = run_evac("run", path, expected_status=1)
    assert result.stderr == f"evac: {path}:4: unknown key 'lisen'; did you mean 'listen'?\n"
    assert not (tmp_path / "data").exists()


def test_missing_file_is_named(tmp_path):
    assert "absent.toml" in run_evac("run", tmp_path / "absent.toml", expected_status=1).stderr


def test_busy_port_of_one_shard_ends_the_storage_process(tmp_path, base_port):
    path = tmp_path / "storage.toml"
    path.write_text(
        f'role = "storage"\nname = "s"\nrack = "r"\nthreads = 2\nlisten = "127.0.0.1:{base_port}"\n'
        f'controllers = ["127.0.0.1:{base_port + 10}"]\n'
    )
    with socket.create_server(("127.0.0.1", base_port + 1)):
        result = run_evac("run", path, expected_status=1)
    assert f"cannot listen on 127.0.0.1:{base_port + 1}" in result.stderr
