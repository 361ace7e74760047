# CON4: Small false or missing words in the console, and a tokens file in the wrong form

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/web/test_beside_an_alert.py`, `tests/security/test_tokens_file.py`
- **Found by:** a test of the console in a browser

| what showed | fix |
| --- | --- |
| "No switch is shown to be at fault" and "No server is silent" under a dead ToR | Neither is said beside any open alert. |
| A host whose port had an alert read "Not measured". | It points to the alert. |
| While Stale, a switch's page lacked its alert. | It shows the open alerts that the page knows. |
| "Verify it" on a host's page asked for a drain, and got "The topology has no switch". | That page offers only the verification. |
| A filter that began with a space found nothing. | It is trimmed. |
| The legend counted a warning as faulty. | It has a count of its own. |
| `keys grant` wrote YAML into a file named `.json`, which the api node could not read. | The name chooses the form. |
