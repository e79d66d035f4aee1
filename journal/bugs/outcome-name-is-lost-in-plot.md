# A plot lost a name that its font lacked

State: fixed. Harm: false document.

- **Found by:** an independent, model-run test of the reports and scores.
- **Symptom:** A Chinese outcome name was drawn as placeholders, with a Python warning per character.
- **Cause:** Text was drawn as paths of the bundled font.
- **Fix:** It is SVG text, which the viewer renders.
- **Cost:** The spacing depends on the viewer's fonts.
- **Test:** `tests/outcomes/test_client.py::test_plot_has_a_name_that_its_font_lacks_as_text`; seen to fail before the fix and to pass with it. The reproduction script passes.
