/** The first page is small, for callers that need only a few rows. */
const firstPageSize = 500;
const laterPageSize = 5000;
/** Far below the ten minutes for which a read holds its snapshot. */
const snapshotRenewalIntervalMs = 60_000;

export interface PageRequest {
  snapshotTs: bigint;
  pageSize: number;
  pageToken: string;
}

export interface Page {
  snapshotTs: bigint;
  nextPageToken: string;
}

/** Yields the rows of all pages of one snapshot. A `pageSize` of 0 selects the default sizes. */
export async function* iteratePages<Request extends PageRequest, Response extends Page, Row>(
  request: Request,
  fetchPage: (request: Request) => Promise<Response>,
  getRows: (page: Response) => Row[],
): AsyncGenerator<Row, void, undefined> {
  let page = await fetchPage({ ...request, pageSize: request.pageSize || firstPageSize });
  const { snapshotTs } = page;
  // Only a read holds the snapshot, and a slow consumer causes none. The next page reports a lasting error.
  const renewal = setInterval(() => {
    fetchPage({ ...request, snapshotTs, pageSize: 1 }).catch(() => undefined);
  }, snapshotRenewalIntervalMs).unref();
  try {
    for (;;) {
      yield* getRows(page);
      if (page.nextPageToken === "") return;
      page = await fetchPage({
        ...request,
        pageSize: request.pageSize || laterPageSize,
        pageToken: page.nextPageToken,
      });
    }
  } finally {
    clearInterval(renewal);
  }
}
