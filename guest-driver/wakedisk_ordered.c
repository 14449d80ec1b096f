// SPDX-License-Identifier: Apache-2.0 OR GPL-2.0-only
/*
 * A stacking block driver that drops the preflush of a PREFLUSH|FUA write.
 *
 * The preflush keeps a journal's commit block from becoming durable before the writes that completed earlier. A
 * wakedisk disk publishes only whole points in its write order, so the flush after the commit block does that too.
 */
#define pr_fmt(format) KBUILD_MODNAME ": " format

#include <linux/blkdev.h>
#include <linux/file.h>
#include <linux/module.h>
#include <linux/version.h>

/* The write-zeroes limit, in sectors, by which a device declares ordered publication: crates/vhost/src/config.rs. */
#define ORDERED_PUBLICATION_SIGNATURE 4085320
#define MAX_DISK_COUNT 16

struct ordered_disk {
	struct gendisk *upper;
	struct block_device *lower;
	struct file *lower_file;
};

static struct ordered_disk disks[MAX_DISK_COUNT];
/* Changes only under kernel_param_lock(), which the kernel holds around update_capacities(). */
static unsigned int disk_count;
static char *device_paths[MAX_DISK_COUNT];
static unsigned int device_path_count;

#if LINUX_VERSION_CODE >= KERNEL_VERSION(6, 11, 0)
static int open_lower(struct ordered_disk *disk, const char *path)
{
	disk->lower_file = bdev_file_open_by_path(path, BLK_OPEN_READ | BLK_OPEN_WRITE, disk, NULL);
	if (IS_ERR(disk->lower_file))
		return PTR_ERR(disk->lower_file);
	disk->lower = file_bdev(disk->lower_file);
	return 0;
}

static void close_lower(struct ordered_disk *disk)
{
	fput(disk->lower_file);
}

static struct gendisk *allocate_upper(struct block_device *lower)
{
	struct queue_limits limits;

	blk_set_stacking_limits(&limits);
	queue_limits_stack_bdev(&limits, lower, 0, KBUILD_MODNAME);
	limits.features |= BLK_FEAT_WRITE_CACHE | BLK_FEAT_FUA;
	return blk_alloc_disk(&limits, NUMA_NO_NODE);
}
#elif LINUX_VERSION_CODE < KERNEL_VERSION(6, 5, 0)
#define LOWER_MODE (FMODE_READ | FMODE_WRITE | FMODE_EXCL)

static int open_lower(struct ordered_disk *disk, const char *path)
{
	disk->lower = blkdev_get_by_path(path, LOWER_MODE, disk);
	return PTR_ERR_OR_ZERO(disk->lower);
}

static void close_lower(struct ordered_disk *disk)
{
	blkdev_put(disk->lower, LOWER_MODE);
}

static struct gendisk *allocate_upper(struct block_device *lower)
{
	struct gendisk *upper = blk_alloc_disk(NUMA_NO_NODE);

	if (!upper)
		return ERR_PTR(-ENOMEM);
	blk_set_stacking_limits(&upper->queue->limits);
	disk_stack_limits(upper, lower, 0);
	blk_queue_write_cache(upper->queue, true, true);
	return upper;
}
#else
#error "Linux 6.5 to 6.10 are not supported"
#endif

static void submit_ordered_bio(struct bio *bio)
{
	struct ordered_disk *disk = bio->bi_bdev->bd_disk->private_data;

	/* A flush without data has no write for REQ_FUA to follow, so it keeps REQ_PREFLUSH. */
	if (bio_op(bio) == REQ_OP_WRITE && bio_sectors(bio) > 0 && (bio->bi_opf & REQ_FUA))
		bio->bi_opf &= ~REQ_PREFLUSH;
	bio_set_dev(bio, disk->lower);
	submit_bio_noacct(bio);
}

static const struct block_device_operations ordered_operations = {
	.owner = THIS_MODULE,
	.submit_bio = submit_ordered_bio,
};

/* A stacked device inherits the signature, but may cache writes or spread them over several disks. */
static bool has_ordered_publication(struct block_device *lower)
{
	struct device *parent = disk_to_dev(lower->bd_disk)->parent;

	return parent && parent->bus && strcmp(parent->bus->name, "virtio") == 0 && !bdev_is_partition(lower) &&
	       bdev_write_zeroes_sectors(lower) == ORDERED_PUBLICATION_SIGNATURE;
}

static int add_upper(struct ordered_disk *disk)
{
	struct gendisk *upper = allocate_upper(disk->lower);
	int error;

	if (IS_ERR(upper))
		return PTR_ERR(upper);
	upper->fops = &ordered_operations;
	upper->private_data = disk;
	snprintf(upper->disk_name, DISK_NAME_LEN, "ordered-%pg", disk->lower);
	set_capacity(upper, bdev_nr_sectors(disk->lower));
	disk->upper = upper;
	error = add_disk(upper);
	if (error)
		put_disk(upper);
	return error;
}

static int attach_disk(struct ordered_disk *disk, const char *path)
{
	int error = open_lower(disk, path);

	if (error) {
		pr_err("cannot open %s exclusively: %pe\n", path, ERR_PTR(error));
		return error;
	}
	if (has_ordered_publication(disk->lower)) {
		error = add_upper(disk);
	} else {
		pr_err("%s is not a whole virtio disk that declares ordered publication\n", path);
		error = -EINVAL;
	}
	if (error)
		close_lower(disk);
	return error;
}

static void detach_disks(void)
{
	kernel_param_lock(THIS_MODULE);
	while (disk_count > 0) {
		struct ordered_disk *disk = &disks[--disk_count];

		del_gendisk(disk->upper);
		put_disk(disk->upper);
		close_lower(disk);
	}
	kernel_param_unlock(THIS_MODULE);
}

static int __init attach_disks(void)
{
	int error = 0;

	if (device_path_count == 0) {
		pr_err("the parameter devices is required, as in devices=/dev/vdb\n");
		return -EINVAL;
	}
	kernel_param_lock(THIS_MODULE);
	for (; disk_count < device_path_count; disk_count++) {
		error = attach_disk(&disks[disk_count], device_paths[disk_count]);
		if (error)
			break;
	}
	kernel_param_unlock(THIS_MODULE);
	if (error)
		detach_disks();
	return error;
}

static int update_capacities(const char *value, const struct kernel_param *parameter)
{
	for (unsigned int index = 0; index < disk_count; index++)
		set_capacity_and_notify(disks[index].upper, bdev_nr_sectors(disks[index].lower));
	return 0;
}

module_param_array_named(devices, device_paths, charp, &device_path_count, 0444);
MODULE_PARM_DESC(devices, "Comma-separated paths of disks. /dev/vdb appears as /dev/ordered-vdb");
module_param_call(resize, update_capacities, NULL, NULL, 0200);
MODULE_PARM_DESC(resize, "Write any value after a disk has grown");
module_init(attach_disks);
module_exit(detach_disks);
MODULE_DESCRIPTION("Halves the flushes of journal commits on wakedisk disks");
MODULE_LICENSE("GPL");
