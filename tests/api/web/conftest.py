import shutil
from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, Page, sync_playwright


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    chromium = shutil.which("chromium") or pytest.skip("needs `chromium` on PATH (apt-get install chromium)")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """A test fails if a script of the page throws."""
    with browser.new_context() as context:
        page, thrown = context.new_page(), []
        page.on("pageerror", lambda error: thrown.append(error))
        yield page
    assert thrown == []
