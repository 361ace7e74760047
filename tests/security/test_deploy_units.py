from pathlib import Path

UNITS = Path(__file__).parents[2] / "deploy" / "systemd"


def test_restarting_an_analyzer_restarts_the_localizer_that_it_started() -> None:
    """Otherwise the localizer goes on with the secret, the certificate and the configuration that were replaced."""
    assert "PartOf=hopsight-analyzer@%i.service" in (UNITS / "hopsight-localizer@.service").read_text().splitlines()
