import redis
from harness import IMAGE, documented, eventually, inside, run, run_failing


def test_the_image_refuses_to_serve_without_keys():
    assert "--insecure" in run_failing(f"podman run --rm -p 127.0.0.1:7379:7379 {IMAGE}")


def test_a_standalone_server_keeps_its_data_when_its_container_is_replaced():
    start = documented("LIANA_INSECURE=true").replace("docker", "podman")
    run(start)
    eventually("podman logs liana", "ready")
    redis.Redis(port=7379).execute_command("OBJ.PUT", 7, "post", "hello")
    assert run(inside("liana", "id -u")) == "7379\n"
    eventually("podman exec liana liana status")

    run("podman stop liana")
    assert run("podman inspect liana --format '{{.State.ExitCode}}'") == "0\n"
    run("podman rm liana")
    run(start)
    eventually("podman logs liana", "ready")
    assert redis.Redis(port=7379).execute_command("OBJ.GET", 7)[2] == b"hello"
