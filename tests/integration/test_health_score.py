"""`evac health score` and the tool that fits its model."""

import gzip
import json
import random
import re
import sys

import numpy as np
import pytest

from harness.programs import EVAC_BINARY, REPOSITORY_ROOT, run_evac, run_program

sys.path.append(str(REPOSITORY_ROOT / "tools"))
import fit_risk_model  # noqa: E402

HEADER = "drive,model,day,failure,smart_5_raw,smart_187_raw,smart_197_raw,smart_198_raw"
ROWS = [
    *(f"clean,M,{day},0,0,0,0,0" for day in range(5)),
    *(f"growing,M,{day},0,{max(0, day - 1) * 40},,0," for day in range(5)),
    *(f"stable,M,{day},0,120,0,0,0" for day in range(5)),
    "unknown,M,0,0,,,,",
]
SERIES = "\n".join([HEADER, *ROWS, ""])


@pytest.fixture
def score(tmp_path):
    """Returns a function that scores file contents and returns the rows, or the error message."""

    def score_contents(contents, *options, expected_status=0):
        path = tmp_path / "input"
        path.write_bytes(contents.encode() if isinstance(contents, str) else contents)
        result = run_evac("health", "score", path, "--json", *options,
                          expected_status=expected_status)
        if expected_status != 0:
            return result.stderr
        return {row["drive"]: row for row in json.loads(result.stdout)}

    return score_contents


def test_series_has_one_row_per_drive(score):
    rows = score(SERIES)
    assert {drive: row["flagged"] for drive, row in rows.items()} == {
        "clean": False, "growing": True, "stable": False, "unknown": False}
    assert rows["clean"]["risk"] < rows["unknown"]["risk"] < 0.5 <= rows["growing"]["risk"] <= 1
    assert rows["growing"]["days_since_first_flag"] == 2
    assert not rows["unknown"]["has_telemetry"]


VARIANTS = {
    "gzip": gzip.compress(SERIES.encode()),
    "shuffled": "\n".join([HEADER, *random.Random(0).sample(ROWS, len(ROWS))]),
    "reversed": "\n".join([HEADER, *reversed(ROWS)]),
    "duplicate_rows": "\n".join([HEADER, *ROWS, *ROWS]),
    "concatenated": "\n".join([HEADER, *ROWS[:7], HEADER, *ROWS[7:]]),
    "spreadsheet": "\ufeff" + SERIES.replace(",", ";").replace("\n", "\r\n"),
    "title_and_total": f"Fleet report\n\n{SERIES},,,,,,,\nTotal,,30,0,840,0,0,0\n",
    "tabs_and_header_case": SERIES.replace(HEADER, HEADER.upper()).replace(",", "\t"),
    "quoted": SERIES.replace(",M,", ',"Model, 3.5""",'),
    "other_labels": re.sub(r"M,(\d),0", lambda match: f"M,{int(match[1]) - 300},1", SERIES),
    "drive_stats": re.sub(r"M,(\d)", lambda match: f"M,2024-02-0{int(match[1]) + 1}", SERIES)
    .replace("drive,model,day", "serial_number,model,date"),
}


@pytest.mark.parametrize("variant", VARIANTS)
def test_variant_gives_same_result(score, variant):
    assert score(VARIANTS[variant]) == score(SERIES)


@pytest.mark.parametrize("times", [
    (" 01:00:00", " 23:00:00"), (" 12:30 AM", " 1:15 PM"), ("T09:00:00.5+05:00", "T08:00:00.5Z"),
    (" 09:00:00.500 AM", " 01:00:00.500 PM"), (" 9:00 a.m.", " 1:00 p.m."),
    (" 9:00\u202fAM", " 1:00\u202fPM"), ("T090000Z", " 13:00:00 +0100 CET"),
])
@pytest.mark.parametrize("counts", [(0, 900), (900, 0)])
def test_time_of_day_orders_the_records(score, times, counts):
    rows = [f"2024-01-31{time},A,{count}" for time, count in zip(times, counts)]
    for order in (rows, rows[::-1]):
        scores = score("\n".join(["date,drive,smart_5_raw", *order]))
        assert scores["A"]["flagged"] == (counts[-1] > 0)


def test_order_of_simultaneous_records_hides_no_drive(score):
    assert score("day,drive,smart_5_raw\n1,A,900\n1,A,0\n")["A"]["flagged"]


@pytest.mark.parametrize("contents, cause", [
    ("date,drive,smart_5_raw\n24/01/31,A,0\n24/02/01,A,900\n", "ambiguous"),
    ('drive,smart_5_raw,note\nA,0,"old" batch\nB,900,\nC,0,"bay 1, left"\n', "further rows"),
    ('drive,smart_5_raw,note\nA,0,"old\nB,900,\nC,0,3.5"\n', "further rows"),
    ("date,drive,smart_5_raw\n2024-01-31 1 in the night,A,0\n", "expected a date"),
    ("drive,smart_5_raw\nA,0\nB\nC,0\n", "the row starts 'B'"),
    ("drive,smart_5_raw\nA,0\nB\n", "the row starts 'B'"),
    ("drive,smart_5_raw\nA,0\nB;900\ndrive,smart_5_raw\nC,0\n", "the row starts 'B;900'"),
])
def test_row_that_could_be_misread_is_refused(score, contents, cause):
    assert cause in score(contents, expected_status=1)


@pytest.mark.parametrize("contents, expected_flags", [
    ("date,drive,smart_5_raw\n2024-02-01T01:00+09,A,0\n2024-01-31T20:00Z,A,900\n", {"A": True}),
    ("model,drive,smart_5_raw\nm,A,200\n,Total,400\n", {"A": False}),
    ("May\nday,drive,smart_5_raw\n1,A,0\nJune\nday,drive,smart_5_raw\n40,A,900\n", {"A": True}),
    ("day,drive,smart_5_raw,smart_187_raw\n1,A,1,50\n2,A,0,0\n", {"A": False}),
    ('drive,smart_5_raw,note\nA,0,"bay 1,\nleft"\nB,900,3.5" drive\n', {"A": False, "B": True}),
])
def test_file_as_users_save_it(score, contents, expected_flags):
    assert {drive: row["flagged"] for drive, row in score(contents).items()} == expected_flags


def test_rows_span_read_chunks(score):
    rows = score("\n".join([HEADER, *(f"d{index % 100},{'M' * 90},{index // 100},0,0,0,0,0"
                                      for index in range(60000)), *ROWS]))
    assert len(rows) == 104
    assert rows["growing"] == score(SERIES)["growing"]


def test_date_format_decides_record_order(score):
    contents = "date,serial_number,smart_5_raw\n01/02/2024,A,0\n02/01/2024,A,100\n"
    assert "--date-format" in score(contents, expected_status=1)
    assert score(contents, "--date-format", "%m/%d/%Y")["A"]["flagged"]
    assert not score(contents, "--date-format", "%d/%m/%Y")["A"]["flagged"]


def test_smartctl_report(score):
    report = {"serial_number": "S1", "smart_status": {"passed": True}}
    assert "unknown" in score(json.dumps(report), expected_status=1)
    assert not score(json.dumps(report | {"scsi_grown_defect_list": 0}))["S1"]["flagged"]
    assert score(json.dumps(report | {"scsi_grown_defect_list": 300}))["S1"]["flagged"]


INVALID_INPUTS = {
    "no health data: expected": "",
    "no record has a value": f"{HEADER}\nA,M,0,0,,,,\n",
    "open failed": '{"smartctl": {"messages": [{"string": "open failed"}]}}',
    "row 3: smart_5_raw='many'": f"{HEADER}\r\n\r\nA,M,0,0,many,0,0,0\r\n",
    "smart_197_raw='-1'": f"{HEADER}\nA,M,0,0,0,0,-1,0\n",
    "day='9999999999'": f"{HEADER}\nA,M,9999999999,0,0,0,0,0\n",
    "field_count=5": f"{SERIES}A,M,0,0,1",
    "field_count=9": f"{SERIES}A,M,0,0,1,200,0,0,0",
    "duplicate column": f"{HEADER},smart_5_raw\n",
    "unterminated quote": f'{SERIES}"A,M,0,0,0,0,0,0\n',
    "maximum_bytes": SERIES + "A" * 100000,
    "maximum_field_count": SERIES + "," * 100000,
    "unexpected end of file": gzip.compress(SERIES.encode())[:-12],
    "UTF-8": SERIES.encode("utf-16"),
}


@pytest.mark.parametrize("expected_message", INVALID_INPUTS)
def test_invalid_input_names_cause(score, expected_message):
    assert expected_message in score(INVALID_INPUTS[expected_message], expected_status=1)


def test_table_output_and_missing_file(tmp_path):
    path = tmp_path / "series.csv"
    assert str(path) in run_evac("health", "score", path, expected_status=1).stderr
    path.write_text(SERIES)
    assert re.search(r"growing +0\.\d\d +flagged +reallocated sectors: 120",
                     run_evac("health", "score", path).stdout)


def write_series(path, generator, failure_probability):
    """Writes drives whose counters grow fast if they fail, and rarely and slowly otherwise."""
    lines = [HEADER]
    for drive in range(400):
        has_failed = generator.random() < failure_probability
        maximum_step = 8 if has_failed else int(generator.random() < 0.1)
        counters = generator.integers(0, maximum_step, (4, 4), endpoint=True).cumsum(axis=0)
        lines += [f"D{drive},M,{day * 3},{int(has_failed and day == 3)},{','.join(map(str, row))}"
                  for day, row in enumerate(counters)]
    path.write_bytes(gzip.compress("\n".join(lines).encode()))


def read_weights(header_text):
    levels, growths = re.findall(r"Weights = \{(.*)\}", header_text)
    return np.array(json.loads(f"[{levels}, {growths}]"))


def test_fitting_tool_features_match_scorer(tmp_path, score):
    path = tmp_path / "series.csv.gz"
    write_series(path, np.random.default_rng(0), failure_probability=0)
    rows = score(path.read_bytes())
    weights = read_weights((REPOSITORY_ROOT / "src/disk/health/risk_model.h").read_text())
    compared_count = 0
    for drive in fit_risk_model.load_drives(path):
        terms = fit_risk_model.compute_features(drive.days, drive.counters)[-1] * weights
        evidence = terms[np.array(fit_risk_model.FEATURE_ALTERNATIVES)].sum(axis=1).max()
        if evidence > 1:
            compared_count += 1
            assert rows[drive.name]["risk"] == pytest.approx(1 - 0.99 * 2 ** -evidence**2)
    assert compared_count > 10


def test_fit_ignores_held_out_drives_and_evaluation_runs(tmp_path):
    for series in fit_risk_model.EVALUATED_SERIES:
        write_series(tmp_path / f"{series}.csv.gz", np.random.default_rng(0), 0.5)
    tool = (sys.executable, fit_risk_model.__file__)
    run_program(*tool, "fit", tmp_path, "--output", tmp_path / "all.h")
    assert "| failed-2023 | held out |" in run_program(
        *tool, "evaluate", tmp_path, "--evac", EVAC_BINARY).stdout

    for path in tmp_path.glob("*.csv.gz"):
        held_out = {drive.name for drive in fit_risk_model.load_drives(path) if drive.is_held_out()}
        assert held_out
        lines = gzip.decompress(path.read_bytes()).decode().splitlines()
        path.write_bytes(gzip.compress(
            "\n".join(line for line in lines if line.split(",")[0] not in held_out).encode()))
    run_program(*tool, "fit", tmp_path, "--output", tmp_path / "training.h")
    assert (tmp_path / "training.h").read_text() == (tmp_path / "all.h").read_text()
    assert read_weights((tmp_path / "all.h").read_text()).max() > 0
