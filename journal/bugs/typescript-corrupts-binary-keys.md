# TypeScript returned a binary key as another key

- **Found by:** an independent test (model-labelled).
- **How it showed:** two rows of a page had the key `order:{u1}:\ufffd`, and deleting it removed neither.
- **Cause:** `toString("utf8")` replaces invalid bytes, in pages and watches.
- **Fix:** such a key has lone surrogates, as in Python, so it is distinct and no call takes it.
- **Test:** `clients/typescript/test/pages.test.ts`.
- **Cost:** a search for U+FFFD in each key. A watch lists such a row under that key instead of its base64 text.
