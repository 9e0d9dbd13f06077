"""Known differences between a lab and a laptop that got its pins. Each story is also told in the lab alone."""

import pytest

import hedgerow


def row(id, payload=b"1"):
    return {"id": [id], "payload": [payload]}


def key_of_a(store, payload):
    store.create_branch("work", "next").import_rows(row("a", payload), replace=True)
    return store.snapshot("work").get(["a"])["p/k"].to_pylist()


def a_hidden_value_whose_type_changes_back(main, send):
    send("first")
    (job := main.store.create_branch("job", "main")).detach("p")
    job.attach("p", {"id": ["a", "b"], "k": ["one", "one"]})
    merge = main.store.merge("job", "main")
    send("before")
    main.remove(["a"])
    main.store.revert(merge.id, "main")
    send("next")
    return lambda store: key_of_a(store, b"1") == [1]


def a_hidden_value_of_a_payload_that_was_never_sent(main, send):
    detach = main.detach("p", ids=["a"])
    main.import_rows(row("a", b"2"), replace=True)
    send("first")
    main.store.revert(detach.id, "main")
    send("next")
    return lambda store: key_of_a(store, b"1") == [1]


def the_removal_of_a_row_that_a_subset_left_out(main, send):
    send("first", "id == 'a'")
    main.remove(["b"])
    send("next")

    def is_kept_out(store):
        store.create_branch("work", "first").import_rows(row("b"))
        store.merge("work", store.create_branch("both", "next").name, "into")
        return store.snapshot("both").count() == 1

    return is_kept_out


def a_columns_new_type(main, send):
    main.import_rows({"id": ["old"], "note": [1]})
    send("first")
    main.remove(["old"])
    main.import_rows({"id": ["new"], "note": ["one"]})
    send("next")

    def merges(store):
        try:
            store.merge("next", store.create_branch("work", "first").name)
        except hedgerow.Conflict as error:
            assert "clash of types" in str(error)
            return False
        return True

    return merges


REPORTED = [
    a_hidden_value_whose_type_changes_back,
    a_hidden_value_of_a_payload_that_was_never_sent,
    the_removal_of_a_row_that_a_subset_left_out,
]


@pytest.fixture(params=[*REPORTED, a_columns_new_type])
def story(request):
    return request.param


@pytest.fixture
def told(story, tmp_path, recwarn):
    """The two stores, and the story's test of one."""
    lab, laptop = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop"))
    (main := lab.create_branch("main")).import_rows({"id": ["a", "b"], "payload": [b"1"] * 2})
    main.attach("p", {"id": ["a", "b"], "k": [1, 1]})

    def send(name, where=None):
        assert lab.pin("main", name, where=where).digest() == lab.copy(name, laptop).digest()

    return lab, laptop, story(main, send)


def test_the_lab_is_right_and_the_copy_says_what_it_lacks(story, told, recwarn):
    lab, _, is_right = told
    assert is_right(lab)
    assert any("left behind" in str(each.message) for each in recwarn) == (story in REPORTED)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the copy lacks a part of the past")
def test_the_laptop_is_right(told):
    _, laptop, is_right = told
    if not is_right(laptop):
        pytest.fail("the laptop ends otherwise")
