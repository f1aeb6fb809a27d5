# A relay took a bucket's passing trouble for a wrong setting

Found by the tester of connectors (a model). Breaks P260 and P263.

**How it showed.** S3 answered 403 `RequestTimeTooSkewed`. A relay with mailboxes did not start, and blamed its access key.

**Cause.** The status decided: each 400, 403 and 404 was a wrong setting, and so was each fault of a certificate.
In the same way, any 400 to the read of a deleted probe, even `RequestTimeout`, showed that the bucket keeps no versions.

**Fix.** A setting is wrong only if the answer says so: by one of S3's codes for a wrong key or bucket, a 401, a redirect to another region, or a certificate that is more than out of date.
All else may pass. The probe too goes by the code.

**Tests.** `only_an_answer_that_names_a_wrong_setting_is_a_refusal`, `a_certificate_that_is_only_out_of_date_is_no_wrong_setting`
and `a_passing_error_does_not_show_that_a_bucket_keeps_no_versions`.

**Cost.** If a server names a wrong setting by a code of its own, a relay with mailboxes starts, logs the answer and shows `kinfold_bucket_up` 0. It writes nothing until it has read its marker.

**Given up.** A list of the passing codes. Each provider and gateway has others, and one that is missed stops all notes and votes.
