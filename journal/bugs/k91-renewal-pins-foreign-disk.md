# The renewal of an export wrote a pin under another tenant's disk

Found by an independent test of suspected bugs, with an export id in which the disk id had been replaced. The scope was
checked on the id's head, and the pin was written without a comparison of the two.

The [fix of K27](k27-tenant-isolation.md) covers it: the head must have the pin's disk id, and only an existing pin is
renewed. The test is `tenants::export_id_with_the_pin_of_another_disk_changes_no_pin`.
