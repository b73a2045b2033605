# Overlapping requests left more cookies than nginx accepts

- **Found by:** an independent test (model-labelled), area clients.
- **How it showed:** 60 requests left 10,500 bytes of cookies, and nginx answered 400 from then on.
- **Cause:** each distinct set of floors has a cookie of its own, which repeated every name.
- **Fix:** narrowed. Codes in place of names let 80 such cookies fit 8 KiB, where 46 did. A response expires at most 16, because nginx answered 502 to the 60 `Set-Cookie` headers of one merge.
- **What remains:** no bound exists for any number of responses. Take n that saw the same cookies and have the floors 1 to n. None knows of the others, and the browser applies them in any order. Response k must set a name that no lower response sets or expires: otherwise, with k first and the lower ones last, the browser ends with the cookies that those alone would have left, and floor k is lost. A response cannot tell that order from the ascending one. So after the descending order, n cookies remain. Rounding floors up would merge names, but such a floor may be no commit index yet, and is refused.
- **Rejected on paper:** a `Max-Age`, which would end the refusals by dropping floors that a degraded read still needs; and letting a server expire the cookies of its other overlapping responses. It cannot tell one browser's requests
  from those of others with the same cookies or none, so sessions would inherit each other's floors, and several servers or processes would still each leave their own.
- **Test:** `TestCookiesOfEightyOverlappingResponsesFitOneHeaderLine` and `TestManyCookiesAreExpiredInResponsesThatFitAProxyBuffer`.
- **Cost:** a new cookie format; those of a95a575 are still read.
