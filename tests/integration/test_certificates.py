"""Issuing and checking credentials, without a cluster."""

import os
import time

import pytest

from harness.programs import run_evac


@pytest.mark.parametrize(
    "arguments, message",
    [
        ("admin a", "is not one of"),
        ("client a", "needs at least one --volume"),
        ("operator a --volume v", "takes no --volume"),
        ("gateway a", "needs at least one --host"),
        ("operator ../a", "invalid identity name"),
        ("client a --volume v,w", "invalid volume name"),
    ],
)
def test_invalid_certificate_request_creates_nothing(tmp_path, arguments, message):
    command = ["certificates", "issue", *arguments.split(), "--directory", tmp_path / "pki"]
    assert message in run_evac(*command, expected_status=2).stderr
    assert os.listdir(tmp_path) == []


def test_public_listener_needs_certificates_with_private_key(tmp_path, base_port):
    path = tmp_path / "gateway.toml"
    controllers = f'controllers = ["127.0.0.1:{base_port}"]\n'
    keys = f'role = "gateway"\nname = "g"\nlisten = "0.0.0.0:{base_port + 1}"\n{controllers}'
    path.write_text(keys)
    result = run_evac("run", "--check", path, expected_status=1)
    assert "evac certificates issue gateway g" in result.stderr
    command = ["certificates", "issue", "gateway", "g", "--host", "g", "--directory", tmp_path]
    run_evac(*command)
    assert "already exists" in run_evac(*command, expected_status=1).stderr
    path.write_text(keys + 'certificates = "g"')
    run_evac("run", "--check", path)
    (tmp_path / "g/client-key.pem").chmod(0o644)
    (tmp_path / "client.toml").write_text(controllers + 'certificates = "g"')
    assert "chmod 600" in run_evac("status", "--cluster", tmp_path, expected_status=1).stderr


def test_check_refuses_credentials_of_another_role_or_name_and_expired_ones(tmp_path, base_port):
    for arguments in ["storage a", "storage b", "operator c", "storage d --lifetime 1s"]:
        run_evac("certificates", "issue", *arguments.split(), "--directory", tmp_path)
    time.sleep(2)
    path = tmp_path / "storage.toml"
    for name, credentials, expected_message in [
        ("a", "a", ""), ("a", "b", "name=b"), ("c", "c", "role=operator"), ("d", "d", "expired"),
    ]:
        path.write_text(
            f'role = "storage"\nname = "{name}"\ncertificates = "{credentials}"\nrack = "r"\n'
            f'listen = "127.0.0.1:{base_port}"\ncontrollers = ["127.0.0.1:{base_port + 9}"]'
        )
        result = run_evac("run", "--check", path, expected_status=int(bool(expected_message)))
        assert expected_message in result.stderr


def test_operator_credentials_are_issued_before_their_configuration_is_usable(tmp_path, base_port):
    path = tmp_path / "admin.toml"
    command = ["certificates", "issue", "operator", "admin", "--directory", tmp_path]
    environment = {"EVAC_CLUSTER": str(path)}
    assert "no cluster at" in run_evac(*command, "--cluster", path, expected_status=1).stderr
    assert "client.toml is not written" in run_evac(*command, environment=environment).stderr
    path.write_text(f'controllers = ["127.0.0.1:{base_port}"]\ncertificates = "admin"')
    (tmp_path / "admin").rename(tmp_path / "former")
    run_evac(*command, environment=environment)
    assert str(base_port) in (tmp_path / "admin/client.toml").read_text()
